package aloof.solve.bank;

import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.Answers;
import aloof.proto.AuditPlan;
import aloof.proto.Batch;
import aloof.proto.Inquiries;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.Tallies;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * An audit at a gateway. It looks only at the named records, the bank's own list and a random
 * sample. Those whose scores at home reach the cut-off leave. The nodes answer by a plain scan, and
 * no other bound settles anything, so an audit shares none of the ladder's shortcuts.
 */
final class BankAudit extends BankRounds {
  private final OwnLists ownLists;

  /** How many records it has scored at home, or -1 before that. */
  private int chosen = -1;

  BankAudit(Question question, BankView view, long term, Shared shared) {
    super(question, view, term, shared);
    ownLists = shared.ownLists();
  }

  /** The bank's own list in the run that is being audited. */
  private Optional<List<Entry>> audited() {
    return ownLists.of(question.getAudit().getRun());
  }

  @Override
  Optional<String> hopeless() {
    return Optional.of(
            view.bank()
                + " has lost its own list of that run. Ask the question again, and audit the new run.")
        .filter(_ -> question.getPerBank() > 0 && audited().isEmpty());
  }

  @Override
  void look(int wanted) {
    if (chosen < 0) {
      List<Contender> all = suspects().map(contenders::summon).distinct().toList();
      ready(all);
      chosen = all.size();
    }
  }

  private Stream<Bounded> suspects() {
    AuditPlan plan = question.getAudit();
    Stream<Entry> named =
        Stream.concat(
            plan.getSuspectsList().stream().map(Entry::from), audited().orElse(List.of()).stream());
    return Stream.concat(
        view.sample(plan.getSample(), plan.getSeed()).stream(),
        view
            .fetch(
                named
                    .filter(entry -> entry.bank().equals(view.bank()))
                    .map(Entry::id)
                    .map(RecordId::bytes)
                    .toList())
            .stream());
  }

  @Override
  List<Contender> found() {
    return contenders.best(_ -> true, Long.MAX_VALUE);
  }

  /** Its own list's entries need their scores anyway, and no sample is settled before them. */
  @Override
  List<Contender> chosen(List<Contender> ready, int most) {
    Stream<Contender> listed =
        audited().orElse(List.of()).stream()
            .flatMap(entry -> contenders.find(entry.id()).stream())
            .filter(one -> !one.hasLeft() && !contenders.isSettled(one));
    return Stream.concat(listed, super.chosen(ready, most).stream()).distinct().toList();
  }

  @Override
  List<double[]> searchAtHome(List<Contender> records) {
    return ring.exact(Lists.transform(records, Contender::query));
  }

  @Override
  Batch.Purpose purpose() {
    return Batch.Purpose.SCORE;
  }

  @Override
  boolean isDue(Contender one) {
    return !one.exact && one.step <= HomeLadder.READY;
  }

  @Override
  Optional<Answers> answer(Inquiries inquiries, long hub, RunKey key, LongPredicate charge) {
    return answerer.answer(inquiries, hub, key, charge);
  }

  @Override
  boolean isOpen() {
    return chosen < 0 || contenders.open().findAny().isPresent();
  }

  @Override
  List<RungCount> tally(Tallies all) {
    int left = contenders.left.size();
    return all.add("own bank, plain scan", 0, Math.max(0, chosen - left), 0)
        .add(Tallies.DISCLOSED, left, 0, 0)
        .list();
  }
}
