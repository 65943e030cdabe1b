package aloof.history;

import com.google.protobuf.Message;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The fields that may leave a bank, each read against promise 5. A new field fails the check until
 * someone has read it too and added it here.
 */
final class AllowedFields {
  private static final List<String> BY_MESSAGE =
      List.of(
          // Envelopes, versions and counts.
          "FromBank call accounts hello synced solved fault request report broken confirmed held spent times",
          "PositionMarks marks",
          "RunAccount run disclosed_records bytes_sent bytes_received declined records most_disclosed new_records from_allowance held_by_allowance next_night_at agreed shared_records",
          "BankSpending time accounts runs",
          "BankTime millis own_clock ledger_clock",
          "NightAccounts version open next_at granted",
          "NightAccount number night granted uses",
          "Use agreed night snapshot window neighbors_before",
          "TimeWindow since until after late_millis",
          "RunSpending run at account records new_records from_allowance points in_day in_account",
          "LinkHello version term schema ledger_id revision author incarnation restored waiting shut_out mark behind copy was_linked process followed_process",
          "SchemaMessage names scales text_ids",
          "SyncReply revision pins retired lacked forgotten",
          "ForgottenSnapshot version requested_at schema_version",
          "PositionMark position stamp rule",
          "BankReport copy blank restarted vouched mark lacking safeguards",
          "Safeguards policy_change policy revoked_tokens",
          "BankPolicy cap budget points scores member_runs agreed allowance trial configured configured_cap spare_night new_defaults late_defaults fine_windows",
          "AgreedList questions",
          "AgreedQuestion top neighbors window_hours classic per_bank neighbors_before_hours late_hours",
          "BankReply bank attempt serial hopeless certify identify vouchers done keys begin advance answers",
          "RungCount name settled open seconds",
          // A bank's own times: fixed codes and means, without its machines.
          "Times spans load pause run",
          "PhaseSpan phase began finished",
          "Track from to slice_millis shares",
          // What a bank's staff may ask of the coordinators.
          "LeaderRequest start watch_run result cancel runs running cut watch_snapshot snapshots"
              + " overview",
          "StartRun key question deadline_millis",
          "Question run snapshot top neighbors method cold batch",
          "CutSnapshot key deadline_millis",
          // Bounds, distances without ids, and digests.
          "BeginReply records neighborhood listable sections layout unchecked features logged",
          "AdvanceReply batch report",
          "WaveReport scores open tied withheld limit waiting unchecked rungs ready depth expected"
              + " crowding doubts lotted cramped wanted",
          "OwnScores tokens scores",
          "Crowding centers repeats bound",
          "Answers answers",
          "Bins bins counts",
          "Distances counts squares uppers",
          "Vouchers proofs more",
          "CertifyReply certificate rungs",
          "Certificate bank run snapshot digest records window records_in_window own_digest own_length own_cutoff lateness",
          "Lateness records later_records places",
          // Candidates: the only values, and those sealed.
          "Batch tokens sealed purpose from to home goal trail",
          "Trail length digest",
          "Sealed count values",
          "KeyReply lacking id giver keys",
          "KeyOffer bank run key signature signer",
          // The only ids.
          "IdentifyReply ids");

  private static final Set<String> ALLOWED = new TreeSet<>();

  static {
    for (String line : BY_MESSAGE) {
      List<String> words = List.of(line.split(" "));
      words.stream().skip(1).forEach(field -> ALLOWED.add(words.getFirst() + "." + field));
    }
  }

  private AllowedFields() {}

  /** The fields in a message, at any depth, that are not allowed or that the schema lacks. */
  static Set<String> strangersIn(Message message) {
    Set<String> strangers = new TreeSet<>();
    String type = message.getDescriptorForType().getName();
    message.getUnknownFields().asMap().keySet().forEach(tag -> strangers.add(type + "." + tag));
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (!ALLOWED.contains(type + "." + field.getName())) {
                strangers.add(type + "." + field.getName());
              }
              for (Object each : value instanceof List<?> list ? list : List.of(value)) {
                if (each instanceof Message inner) {
                  strangers.addAll(strangersIn(inner));
                }
              }
            });
    return strangers;
  }
}
