package aloof.solve.bank;

import aloof.model.Entry;
import aloof.model.TimeWindows;
import aloof.proto.Certificate;
import aloof.proto.Certify;
import aloof.proto.CertifyReply;
import aloof.proto.EntryMessage;
import aloof.proto.Invariant;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.protocol.Cutoff;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a bank's own list, and gives the bank's word on the shared one. It certifies only what this
 * gateway can show for itself: the hub's silence is no proof. For one thread at a time.
 */
final class Certifier {
  private final BankView view;
  private final Question question;
  private final Contenders contenders;
  private final OwnLists ownLists;

  Certifier(BankView view, Question question, Contenders contenders, OwnLists ownLists) {
    this.view = view;
    this.question = question;
    this.contenders = contenders;
    this.ownLists = ownLists;
  }

  private Stream<Entry> scored() {
    return contenders.left.stream()
        .filter(one -> one.exact)
        .map(one -> new Entry(view.bank(), one.id, one.bound));
  }

  /** As far as there are exact scores. */
  OwnList ownList() {
    return new OwnList(
        question.getPerBank(),
        scored()
            .collect(Comparators.least(question.getPerBank(), Comparator.<Entry>naturalOrder())));
  }

  /** {@code isOpen} says whether any record is neither settled by the bank's cut-off nor scored. */
  CertifyReply certify(Certify request, BooleanSupplier isOpen, Supplier<List<RungCount>> tallies) {
    List<Entry> list = request.getListList().stream().map(Entry::from).toList();
    EntryMessage shared =
        list.size() == question.getTop()
            ? list.getLast().toMessage()
            : EntryMessage.getDefaultInstance();
    OwnList own = ownList();
    EntryMessage last = own.cutoff(shared);
    view.cutoff().raise(last);
    Set<Entry> listed =
        list.stream().filter(entry -> entry.bank().equals(view.bank())).collect(Collectors.toSet());
    Set<Entry> scored = scored().collect(Collectors.toSet());
    Cutoff ofShared = new Cutoff();
    ofShared.raise(shared);
    if (isOpen.getAsBoolean()
        || !scored.stream().allMatch(entry -> listed.contains(entry) || ofShared.settles(entry))) {
      return CertifyReply.getDefaultInstance();
    }
    BrokenInvariant.check(last.equals(view.cutoff().toMessage()), Invariant.CUTOFF_FELL);
    BrokenInvariant.check(scored.containsAll(listed), Invariant.SCORE_NOT_VERDICT);
    return CertifyReply.newBuilder()
        .setCertificate(certificate(list, own))
        .addAllRungs(settled(tallies.get()))
        .build();
  }

  /** It stores the bank's own list first. */
  private Certificate certificate(List<Entry> list, OwnList own) {
    var certificate =
        Certificate.newBuilder()
            .setBank(view.bank())
            .setRun(question.getRun())
            .setSnapshot(question.getSnapshot())
            .setDigest(Entry.digest(list))
            .setRecords(view.records());
    if (own.length() > 0 && own.entries().size() == own.length()) {
      certificate.setOwnCutoff(own.entries().getLast().score());
    }
    if (question.hasWindow()) {
      certificate.setWindow(question.getWindow()).setRecordsInWindow(view.listable());
    }
    var late = new LateMarks(view, question, list, own.entries());
    if (TimeWindows.takesLate(question.getWindow())) {
      certificate.setLateness(late.of(list));
    }
    if (own.length() > 0) {
      certificate
          .setOwnDigest(
              ownLists.keep(question.getRun(), own.entries(), late.placesIn(own.entries())))
          .setOwnLength(own.entries().size());
    }
    return certificate.build();
  }

  /** The rungs as they stand once the list's last has settled all their records. */
  private static List<RungCount> settled(List<RungCount> rungs) {
    return Lists.transform(
        rungs,
        rung ->
            rung.toBuilder().setSettled(rung.getSettled() + rung.getOpen()).clearOpen().build());
  }
}
