package aloof.web.audit;

import aloof.model.Unavailable;
import aloof.proto.StoredAccess;
import aloof.proto.StoredAccesses;
import aloof.task.Scheduler;
import aloof.web.state.Account;
import com.google.common.base.Strings;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Writes the access log before a list is sent. An export waits for the bank's log. A view waits
 * only for a file on this gateway, which is then moved into the log, also after a restart: when a
 * list is committed all readers open it at once, and they go on reading through an election.
 */
public final class AccessRecorder {
  /** A page asks for its list every few seconds. That counts as one view for this long. */
  private static final Duration VIEW = Duration.ofHours(1);

  private static final Duration BETWEEN_WRITES = Duration.ofMillis(500);

  private record Viewer(String account, long run) {}

  private final Consumer<StoredAccesses> log;
  private final ViewSpool spool;
  private final Scheduler scheduler;

  /** In many segments, since each is locked while one of its views is synced. */
  private final Cache<Viewer, Boolean> viewers =
      CacheBuilder.newBuilder()
          .concurrencyLevel(64)
          .expireAfterWrite(VIEW)
          .maximumSize(100_000)
          .build();

  private volatile CompletableFuture<Boolean> spooled = CompletableFuture.completedFuture(true);

  private AccessRecorder(Consumer<StoredAccesses> log, Path spool, Scheduler scheduler) {
    this.log = log;
    this.spool = new ViewSpool(spool);
    this.scheduler = scheduler;
  }

  public static AccessRecorder start(
      Consumer<StoredAccesses> log, Path spool, Scheduler scheduler) {
    AccessRecorder recorder = new AccessRecorder(log, spool, scheduler);
    scheduler.keep("access log", recorder::keepMoving);
    return recorder;
  }

  public void exported(Account account, String address, long run, String query) {
    log.accept(
        StoredAccesses.newBuilder()
            .addEntries(entry(account, address, run).setExport(query))
            .build());
  }

  public void viewed(Account account, String address, long run) {
    Viewer viewer = new Viewer(account.id(), run);
    if (viewers.getIfPresent(viewer) != null) {
      return;
    }
    // The page's first requests come together. The others wait here for the one that writes.
    viewers.asMap().computeIfAbsent(viewer, _ -> spool(entry(account, address, run).build()));
  }

  private boolean spool(StoredAccess entry) {
    try {
      spool.add(entry);
      spooled.complete(true);
    } catch (IOException e) {
      // With a full disk here, the other members can still store it.
      log.accept(StoredAccesses.newBuilder().addEntries(entry).build());
    }
    return true;
  }

  private StoredAccess.Builder entry(Account account, String address, long run) {
    return who(account, address)
        .setKey(scheduler.randomLong())
        .setMillis(scheduler.now().toEpochMilli())
        .setRun(run);
  }

  /** The part of an entry that names the reader. */
  public static StoredAccess.Builder who(Account account, String address) {
    return StoredAccess.newBuilder()
        .setAccount(account.id())
        .setName(account.name())
        .setSubject(Strings.nullToEmpty(account.subject()))
        .setAddress(address);
  }

  private void keepMoving() {
    while (true) {
      scheduler.join(spooled);
      spooled = new CompletableFuture<>();
      try {
        spool.moveTo(log);
      } catch (IOException | Unavailable e) {
        spooled.complete(true);
      }
      scheduler.sleep(BETWEEN_WRITES);
    }
  }
}
