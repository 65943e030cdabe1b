package aloof.gateway;

import aloof.model.Unavailable;
import aloof.proto.SignedNotes;
import aloof.rpc.Link;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * One end's part in passing revocations over a link. Each end sends all of its site's shared notes
 * on a new link and after each change, so a site that was away misses none.
 */
public record TrustExchange(TrustLog trust, Link<?> link, Scheduler scheduler) {
  private static final Duration CHECK = Duration.ofSeconds(1);

  /** Returns when the link closes. It sends nothing for a site that has no such notes. */
  public void send(String site, Consumer<SignedNotes> out) {
    int known = 0;
    int sent = 0;
    do {
      if (trust.notes().size() != known) {
        known = trust.notes().size();
        SignedNotes shared = trust.shared(site);
        if (shared.getNotesCount() != sent) {
          sent = shared.getNotesCount();
          out.accept(shared);
        }
      }
    } while (!scheduler.await(link.closed(), CHECK));
  }

  /** Doesn't block. If the notes can't be committed, the link closes, and the next brings them. */
  public void receive(SignedNotes notes) {
    scheduler.start(
        "take revocations",
        () -> {
          try {
            trust.add(notes.getNotesList());
          } catch (Unavailable e) {
            link.close();
          }
        });
  }
}
