package aloof.ledger;

import aloof.model.Entry;
import aloof.model.Refusal;
import aloof.proto.Certificate;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** What the ledger demands of a list before it publishes it. */
final class CommitRules {
  private CommitRules() {}

  /** Returns the list's digest, or throws a refusal that names the broken rule. */
  static String check(
      RunRecord run,
      SnapshotRecord snapshot,
      Members members,
      List<Entry> list,
      List<Certificate> certificates) {
    Question question = run.getQuestion();
    List<String> banks = Coverage.banks(run);
    require(question.getMethod() != Question.Method.SCORE, "its run asks for a single score");
    require(snapshot.getState() == SnapshotRecord.State.READY, "its snapshot is not ready");
    require(
        snapshot.getReason().isEmpty() && members.names().containsAll(banks),
        "a bank of its snapshot has left");
    String digest = Entry.digest(list);
    long records = 0;
    long listable = 0;
    for (String bank : banks) {
      List<Certificate> own = certificates.stream().filter(c -> c.getBank().equals(bank)).toList();
      require(own.size() == 1, bank + " has not certified it exactly once");
      Certificate certificate = own.getFirst();
      require(
          certificate.getRun() == question.getRun()
              && certificate.getSnapshot() == question.getSnapshot()
              && certificate.getWindow().equals(question.getWindow())
              && certificate.getDigest().equals(digest),
          bank + " certified another list, run, snapshot or window");
      long mayList =
          question.hasWindow() ? certificate.getRecordsInWindow() : certificate.getRecords();
      require(
          list.stream().filter(entry -> entry.bank().equals(bank)).count() <= mayList,
          "it names more records of " + bank + " than that bank has");
      require(
          certificate.getOwnDigest().isEmpty() == (question.getPerBank() == 0)
              && certificate.getOwnLength() == Math.min(question.getPerBank(), mayList),
          bank + " has not certified an own list of the right length");
      require(
          certificate.getLateness().getPlacesList().stream()
              .allMatch(
                  place ->
                      place >= 0 && place < list.size() && list.get(place).bank().equals(bank)),
          bank + " has marked another's record as late");
      records += certificate.getRecords();
      listable += mayList;
    }
    require(certificates.size() == banks.size(), "a stranger certified it");
    require(records > question.getNeighbors(), "there are too few records");
    require(list.size() == Math.min(question.getTop(), listable), "its length is wrong");
    require(
        Comparators.isInStrictOrder(list, Comparator.<Entry>naturalOrder()), "it is out of order");
    require(
        list.stream().map(entry -> Map.entry(entry.bank(), entry.id())).distinct().count()
            == list.size(),
        "it names a record twice");
    require(
        list.stream().allMatch(entry -> banks.contains(entry.bank())), "it names an unknown bank");
    require(
        list.stream().allMatch(entry -> Double.isFinite(entry.score()) && entry.score() >= 0),
        "a score is not a distance sum");
    return digest;
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new Refusal("The ledger refused the list because " + otherwise + ".");
    }
  }
}
