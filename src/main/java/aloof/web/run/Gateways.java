package aloof.web.run;

import aloof.model.RecordId;
import aloof.proto.GatewayReport;
import aloof.proto.OpenTab;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.task.Scheduler;
import aloof.web.state.Account;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a bank's gateways tell each other outside the log: where each serves the pages, and who has
 * which record open there. They ask each other only while somebody is looking.
 */
public final class Gateways {
  private static final Method<Empty, GatewayReport> REPORT =
      new Method<>(
          "web.report",
          Empty.getDefaultInstance(),
          GatewayReport.getDefaultInstance(),
          Set.of(Role.GATEWAY));

  private static final Duration ASK_EVERY = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration REPORT_LIFE = Duration.ofSeconds(15);

  /** A browser lets a tab in the background call only once a minute. */
  private static final Duration TAB_LIFE = Duration.ofSeconds(90);

  private static final int MAX_TABS = 5000;

  private record Heard(GatewayReport report, long nanos) {}

  private final Supplier<List<String>> others;
  private final Network network;
  private final Scheduler scheduler;
  private final Map<String, Heard> heard = new ConcurrentHashMap<>();
  private final Cache<List<String>, OpenTab> tabs =
      CacheBuilder.newBuilder().expireAfterWrite(TAB_LIFE).maximumSize(MAX_TABS).build();
  private long askedNanos;

  /**
   * @param origin where browsers reach this gateway
   * @param others the addresses of the bank's other gateways
   */
  public Gateways(
      String origin,
      Supplier<List<String>> others,
      Endpoint endpoint,
      Network network,
      Scheduler scheduler) {
    this.others = others;
    this.network = network;
    this.scheduler = scheduler;
    askedNanos = scheduler.nanos() - ASK_EVERY.toNanos();
    endpoint.serve(
        REPORT,
        (_, _) ->
            GatewayReport.newBuilder().setOrigin(origin).addAllTabs(tabs.asMap().values()).build());
  }

  /** Those of the other gateways that this one has heard from since it started. */
  List<String> otherOrigins() {
    return refresh().stream().map(each -> each.report().getOrigin()).toList();
  }

  public void show(Account account, String tab, @Nullable RecordId id) {
    List<String> key = List.of(account.id(), tab);
    if (id == null) {
      tabs.invalidate(key);
    } else {
      tabs.put(
          key,
          OpenTab.newBuilder()
              .setAccount(account.id())
              .setName(account.name())
              .setId(id.bytes())
              .build());
    }
  }

  /** At all gateways that answer. */
  public List<OpenTab> openTabs() {
    List<OpenTab> all = new ArrayList<>(tabs.asMap().values());
    refresh().stream()
        .filter(each -> scheduler.nanos() - each.nanos() < REPORT_LIFE.toNanos())
        .forEach(each -> all.addAll(each.report().getTabsList()));
    return all;
  }

  /** Gives the last reports at once, and asks for new ones in the background. */
  @SuppressWarnings("FutureReturnValueIgnored") // A gateway that doesn't answer ages out.
  private List<Heard> refresh() {
    List<String> addresses = others.get();
    if (due()) {
      for (String address : addresses) {
        network
            .call(address, REPORT, Empty.getDefaultInstance(), TIMEOUT)
            .thenAccept(report -> heard.put(address, new Heard(report, scheduler.nanos())));
      }
    }
    return addresses.stream().flatMap(address -> Stream.ofNullable(heard.get(address))).toList();
  }

  private synchronized boolean due() {
    if (scheduler.nanos() - askedNanos < ASK_EVERY.toNanos()) {
      return false;
    }
    askedNanos = scheduler.nanos();
    return true;
  }
}
