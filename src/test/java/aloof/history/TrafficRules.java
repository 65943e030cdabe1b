package aloof.history;

import static aloof.history.Findings.Rule.DISCLOSURE;

import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Crossing;
import aloof.proto.FromBank;
import aloof.proto.Points;
import aloof.proto.Question;
import aloof.proto.Wave;
import aloof.solve.Replies;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.primitives.Doubles;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks the decoded messages that left the banks, and the banks' accounts of them. */
final class TrafficRules {
  /** One bank's part in one run. */
  private record Part(String bank, String run) {}

  private record Call(String bank, long attempt, long serial) {}

  private record Stored(String bank, String id, List<Double> scaled) {}

  private final History history;
  private final Findings findings;
  private final Fingerprints values;
  private final Set<Stored> everLoaded = new HashSet<>();
  private final Map<Call, Question> questions = new HashMap<>();

  /** The values of all that was ever loaded, without ids. */
  private final Set<Stored> anonymous = new HashSet<>();

  /** The disclosure logs that were read. A token is a place in one. */
  private final Map<Part, List<String>> logs = new HashMap<>();

  /** The ids that left, and the cut-offs that their banks were told. */
  private final SetMultimap<Part, String> identified = HashMultimap.create();

  private final SetMultimap<Part, Double> cutoffs = HashMultimap.create();

  /** The candidates, by their ids where the log was read. */
  private final SetMultimap<Part, String> left = HashMultimap.create();

  /** The requests for candidates that got no reply, by their bank and their number on the link. */
  private final Table<String, Long, BankRequest> unanswered = HashBasedTable.create();

  private TrafficRules(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    values = new Fingerprints(history);
    for (Event.Write write :
        history.all(Event.Write.class).filter(w -> w.rows() != null).toList()) {
      for (int i = 0; i < write.ids().size(); i++) {
        List<Double> scaled = Doubles.asList(BruteForce.scale(write.rows()[i], history.setup()));
        everLoaded.add(new Stored(write.bank(), write.ids().get(i), scaled));
        anonymous.add(new Stored(write.bank(), "", scaled));
      }
    }
    history
        .all(Event.Logged.class)
        .forEach(log -> logs.put(new Part(log.bank(), log.run()), log.ids()));
  }

  /**
   * Each gateway's messages must be in their order. With none, only the accounts are compared.
   * {@code rankings} has all records in their true order, for each committed run.
   */
  static void check(
      History history,
      List<Crossing> traffic,
      Map<Run, List<Run.Outlier>> rankings,
      Findings findings) {
    TrafficRules rules = new TrafficRules(history, findings);
    for (Crossing crossing : traffic) {
      if (crossing.hasSent()) {
        rules.checkSent(crossing.getBank(), crossing.getSent(), crossing.getSealedValues());
      } else if (crossing.getReceived().hasSolve()) {
        findings.require(
            rules.values.ownersIn(crossing.toByteArray()).isEmpty(),
            DISCLOSURE,
            "%s recorded values that it received",
            crossing.getBank());
        BankRequest request = crossing.getReceived().getSolve();
        rules.questions.put(
            new Call(crossing.getBank(), request.getAttempt(), request.getSerial()),
            request.getQuestion());
        if (request.hasCutoff()) {
          rules.cutoffs.put(
              new Part(crossing.getBank(), Long.toString(request.getQuestion().getRun())),
              request.getCutoff().getScore());
        }
        if (request.hasAdvance()) {
          rules.unanswered.put(crossing.getBank(), crossing.getReceived().getCall(), request);
        }
      }
    }
    rules.checkAccounts(!traffic.isEmpty());
    rankings.forEach(rules::checkIds);
    history.all(Event.Capped.class).forEach(rules::checkCap);
  }

  private void checkSent(String bank, FromBank message, Points sealed) {
    findings.count("messages from banks decoded", 1);
    Set<String> strangers = AllowedFields.strangersIn(message);
    findings.require(strangers.isEmpty(), DISCLOSURE, "%s sent the fields %s", bank, strangers);
    findings.require(
        values.ownersIn(message.toByteArray()).isEmpty(),
        DISCLOSURE,
        "%s sent feature values in the open, in call %d",
        bank,
        message.getCall());
    if (message.hasSolved()) {
      unanswered.remove(bank, message.getCall());
      checkReply(bank, message.getSolved(), sealed);
    }
  }

  private void checkReply(String bank, BankReply reply, Points sealed) {
    Question question = questions.get(new Call(bank, reply.getAttempt(), reply.getSerial()));
    findings.require(question != null, DISCLOSURE, "%s answered what no run had asked", bank);
    if (question == null || question.getSnapshot() <= history.setup().earlierSnapshots()) {
      return;
    }
    findings.require(
        Stream.concat(Replies.found(reply), Stream.of(reply.getAdvance().getBatch().getHome()))
            .flatMap(distances -> distances.getCountsList().stream())
            .allMatch(n -> n <= question.getNeighbors()),
        DISCLOSURE,
        "%s sent more than k distances for a candidate in run %d",
        bank,
        question.getRun());
    Part part = new Part(bank, Long.toString(question.getRun()));
    checkCandidates(part, reply, sealed);
    reply.getIdentify().getIdsList().forEach(id -> identified.put(part, id(id)));
  }

  private void checkCandidates(Part part, BankReply reply, Points sealed) {
    List<Integer> tokens = Replies.tokens(reply);
    List<Double> points = doubles(sealed);
    int features = history.setup().scales().length;
    boolean whole =
        points.size() == features * tokens.size()
            && reply.getAdvance().getReport().getScores().getTokensList().stream()
                .allMatch(token -> token.size() == Integer.BYTES);
    findings.require(whole, DISCLOSURE, "%s sent values without tokens", part);
    List<String> log = logs.getOrDefault(part, List.of());
    for (int i = 0; whole && i < tokens.size(); i++) {
      int token = tokens.get(i);
      boolean named = token >= 0 && token < log.size();
      String id = named ? log.get(token) : "token " + token + " of run " + part.run();
      List<Double> scaled = points.subList(i * features, (i + 1) * features);
      left.put(part, id);
      findings.require(
          named
              ? everLoaded.contains(new Stored(part.bank(), id, scaled))
              : anonymous.contains(new Stored(part.bank(), "", scaled)),
          DISCLOSURE,
          "the candidate %s of %s is not that record of the bank",
          id,
          part);
    }
    findings.count("candidates compared", tokens.size());
  }

  /** An id may leave only for the list, or because its record's score is that of a cut-off. */
  private void checkIds(Run run, List<Run.Outlier> ranking) {
    for (Run.Bank bank : run.banks()) {
      Part part = new Part(bank.bank(), run.run());
      Set<String> needed =
          ranking.stream()
              .filter(record -> record.bank().equals(part.bank()))
              .filter(
                  record ->
                      record.rank() <= run.top() || cutoffs.containsEntry(part, record.score()))
              .map(Run.Outlier::id)
              .collect(Collectors.toSet());
      Set<String> needless = Sets.difference(identified.get(part), needed);
      findings.require(
          needless.isEmpty(), DISCLOSURE, "%s sent the ids %s without need", part, needless);
      findings.count("ids compared", identified.get(part).size());
    }
  }

  /**
   * A bank logs a record before it leaves, so a fault in between can make its count too high, but
   * never too low. In a run that met no fault the counts are equal.
   */
  private void checkAccounts(boolean recorded) {
    Map<String, Event.Metered> calm = history.firstBy(Event.Metered.class, Event.Metered::key);
    Map<Part, Long> reported = new HashMap<>();
    for (Event.Shown shown : history.shown().filter(s -> s.run().committed()).toList()) {
      Run run = shown.run();
      findings.require(
          run.disclosedRecords()
              == run.banks().stream().mapToLong(Run.Bank::disclosedRecords).sum(),
          DISCLOSURE,
          "the disclosed records of run %s are not the sum of its banks'",
          run.run());
      for (Run.Bank bank : run.banks()) {
        Part part = new Part(bank.bank(), run.run());
        reported.put(part, bank.disclosedRecords());
        int seen = left.get(part).size();
        findings.require(
            (recorded && calm.containsKey(shown.key()))
                ? seen == bank.disclosedRecords()
                : seen <= bank.disclosedRecords(),
            DISCLOSURE,
            "%s reports %d disclosed records, and %d left",
            part,
            bank.disclosedRecords(),
            seen);
      }
    }
    for (Event.Logged logged : history.all(Event.Logged.class).toList()) {
      Part part = new Part(logged.bank(), logged.run());
      Set<String> ids = Set.copyOf(logged.ids());
      long unreported = ids.size() - reported.getOrDefault(part, (long) ids.size());
      findings.require(
          ids.containsAll(left.get(part)) && unreported >= 0 && unreported <= neverSent(part),
          DISCLOSURE,
          "%s logged %d records and reports %d; left without being logged: %s",
          part,
          ids.size(),
          reported.get(part),
          Sets.difference(left.get(part), ids));
      findings.count("disclosure logs compared", 1);
    }
  }

  /** A gateway that stalls on such a request may log its records after the run has ended. */
  private long neverSent(Part part) {
    return unanswered.row(part.bank()).values().stream()
        .filter(request -> Long.toString(request.getQuestion().getRun()).equals(part.run()))
        .mapToLong(request -> mostLogged(part.bank(), request))
        .sum();
  }

  private static boolean isRecall(Wave wave) {
    return wave.hasRecall() || wave.getCare() == Wave.Care.RECALLING;
  }

  /** How many records a request may add to the log. */
  private long mostLogged(String bank, BankRequest request) {
    Wave wave = request.getAdvance().getWave();
    if (isRecall(wave)) {
      // Any that have left before.
      return leftIn(bank, _ -> true).size();
    }
    if (wave.getCounting() || wave.getReleased()) {
      return 0;
    }
    // A bank sizes its own list's part by itself, within its credit.
    Question question = request.getQuestion();
    long sent = left.get(new Part(bank, Long.toString(question.getRun()))).size();
    return question.getPerBank() == 0
        ? wave.getMost()
        : Math.max(wave.getMost(), Math.max(20L * question.getPerBank(), 8 * sent));
  }

  /** Holds each run that began and ended under a cap to it, however the run ended. */
  private void checkCap(Event.Capped cap) {
    Map<String, Event.Ask> asks = history.firstBy(Event.Ask.class, Event.Ask::key);
    List<Run> runs =
        history
            .shown()
            .filter(shown -> shown.run().ended() && shown.at() <= cap.kept())
            .filter(s -> asks.containsKey(s.key()) && asks.get(s.key()).at() >= cap.set())
            .map(Event.Shown::run)
            .distinct()
            .toList();
    for (Run run : runs) {
      long most =
          run.banks().stream()
              .filter(bank -> bank.bank().equals(cap.bank()))
              .mapToLong(Run.Bank::disclosedRecords)
              .reduce(left.get(new Part(cap.bank(), run.run())).size(), Math::max);
      findings.require(
          most <= cap.records(),
          DISCLOSURE,
          "run %s took %d records under %s",
          run.run(),
          most,
          cap);
      findings.count("runs under a low cap, " + run.status(), 1);
    }
    if (history.setup().earlierSnapshots() == 0) {
      checkCapAcrossRuns(cap, runs, asks);
    }
  }

  /**
   * Those runs together may add only as many new records as earlier runs left room for. No history
   * lasts a day, so all of them count.
   */
  private void checkCapAcrossRuns(Event.Capped cap, List<Run> under, Map<String, Event.Ask> asks) {
    Set<String> later =
        history
            .shown()
            .filter(s -> asks.containsKey(s.key()) && asks.get(s.key()).at() >= cap.set())
            .map(s -> s.run().run())
            .collect(Collectors.toSet());
    Set<String> endedBefore =
        history
            .shown()
            .filter(s -> s.run().ended() && s.at() <= cap.from())
            .map(s -> s.run().run())
            .collect(Collectors.toSet());
    Set<String> fresh =
        Sets.difference(
            leftIn(cap.bank(), run -> under.stream().anyMatch(r -> r.run().equals(run))),
            leftIn(cap.bank(), run -> !later.contains(run)));
    long room = Math.max(0, cap.records() - leftIn(cap.bank(), endedBefore::contains).size());
    // A record that was logged and never sent is free too. A recall logs no new one.
    long unsent =
        unanswered.row(cap.bank()).values().stream()
            .filter(request -> !isRecall(request.getAdvance().getWave()))
            .mapToLong(request -> mostLogged(cap.bank(), request))
            .sum();
    findings.require(
        fresh.size() <= room + unsent,
        DISCLOSURE,
        "%d new records left with room for %d under %s",
        fresh.size(),
        room,
        cap);
    findings.count("caps checked across runs", 1);
  }

  private Set<String> leftIn(String bank, Predicate<String> runs) {
    return left.entries().stream()
        .filter(entry -> entry.getKey().bank().equals(bank) && runs.test(entry.getKey().run()))
        .map(Map.Entry::getValue)
        .collect(Collectors.toSet());
  }

  private static List<Double> doubles(Points points) {
    return Stream.concat(
            points.getNarrowList().stream().map(Float::doubleValue), points.getWideList().stream())
        .toList();
  }

  /** On the wire an integer id is big-endian with its sign bit flipped. */
  private String id(ByteString bytes) {
    return history.setup().textIds()
        ? bytes.toStringUtf8()
        : Long.toString(bytes.asReadOnlyByteBuffer().getLong() ^ Long.MIN_VALUE);
  }
}
