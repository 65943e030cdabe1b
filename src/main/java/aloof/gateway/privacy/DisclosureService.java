package aloof.gateway.privacy;

import aloof.model.Refusal;
import aloof.proto.DisclosureQuery;
import aloof.proto.DisclosureReport;
import aloof.proto.PolicyReport;
import aloof.proto.PolicyRequest;
import aloof.raft.ReplicatedLog;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Role;
import java.time.Duration;
import java.util.Set;

/**
 * Answers a bank's own commands about its disclosure log and policy. Any member of the bank can.
 */
public final class DisclosureService {
  private static final Set<Role> STAFF = Set.of(Role.CLIENT, Role.AUDITOR);
  public static final Method<DisclosureQuery, DisclosureReport> QUERY =
      new Method<>(
          "gateway.Disclosures",
          DisclosureQuery.getDefaultInstance(),
          DisclosureReport.getDefaultInstance(),
          STAFF);
  public static final Method<PolicyRequest, PolicyReport> POLICY =
      new Method<>(
          "gateway.Policy",
          PolicyRequest.getDefaultInstance(),
          PolicyReport.getDefaultInstance(),
          STAFF);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private DisclosureService() {}

  public static void serve(Endpoint endpoint, ReplicatedLog log, DisclosureReports reports) {
    endpoint.serve(
        QUERY,
        (_, query) -> {
          log.catchUp(TIMEOUT);
          return switch (query.getKindCase()) {
            case RUN -> reports.ofRun(query.getRun());
            case ID -> reports.ofId(query.getId());
            case PERIOD -> reports.dated(query.getPeriod());
            case KIND_NOT_SET -> reports.totals();
          };
        });
    endpoint.serve(
        POLICY,
        (caller, request) -> {
          if (request.hasEdit()) {
            if (caller.role() != Role.AUDITOR) {
              throw new Refusal(
                  "Only an auditor's key can change the policy of %s. Its administrator issues one with 'aloof setup key'."
                      .formatted(caller.bank()));
            }
            reports.privacy().edit(request.getEdit(), caller.name() + " (key)");
          }
          log.catchUp(TIMEOUT);
          return reports.policy();
        });
  }
}
