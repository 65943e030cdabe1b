package aloof.ledger;

import aloof.proto.Author;
import aloof.proto.LedgerState;
import java.util.ArrayList;
import java.util.List;

/**
 * Which leader made each of the ledger's revisions. Two copies of a ledger may reach the same
 * revision, but not under the same leader, so a bank's history shows which of them it came from.
 */
public final class Authors {
  private static final int KEPT = 1000;

  private final List<Author> oldestFirst = new ArrayList<>();

  /** Whether a saved ledger has all the history of an earlier one. */
  public static boolean continues(LedgerState later, LedgerState earlier) {
    long revision = earlier.getHistory().getRevision();
    long author = of(later.getAuthorsList(), revision);
    return later.getHistory().getRevision() >= revision
        && (author == 0 || author == of(earlier.getAuthorsList(), revision));
  }

  void begin(long id, long afterRevision) {
    if (!oldestFirst.isEmpty() && oldestFirst.getLast().getId() == id) {
      return;
    }
    oldestFirst.removeIf(idle -> idle.getAfter() == afterRevision);
    oldestFirst.add(Author.newBuilder().setId(id).setAfter(afterRevision).build());
    if (oldestFirst.size() > KEPT) {
      oldestFirst.removeFirst();
    }
  }

  /** The present leader goes on after revisions that another copy of the ledger may have made. */
  void forgetUpTo(long revision) {
    long present = oldestFirst.getLast().getId();
    oldestFirst.clear();
    begin(present, revision);
  }

  List<Author> all() {
    return List.copyOf(oldestFirst);
  }

  void restore(List<Author> saved) {
    oldestFirst.clear();
    oldestFirst.addAll(saved);
  }

  /** 0 if the revision is from before the oldest one kept, or before a restore. */
  long of(long revision) {
    return of(oldestFirst, revision);
  }

  private static long of(List<Author> oldestFirst, long revision) {
    return oldestFirst.reversed().stream()
        .filter(author -> author.getAfter() < revision)
        .mapToLong(Author::getId)
        .findFirst()
        .orElse(0);
  }
}
