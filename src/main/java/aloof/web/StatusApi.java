package aloof.web;

import aloof.gateway.Gateway;
import aloof.model.Schema;
import aloof.proto.BankHealth;
import aloof.storage.catalog.Bank;
import aloof.task.Scheduler;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How the bank and the nightly run stand. */
record StatusApi(Gateway gateway, Bank bank, Runs runs, Scheduler scheduler) {
  record Machine(String name, boolean up, boolean member, boolean retired) {}

  record Storage(
      boolean ready,
      boolean survivable,
      String summary,
      long position,
      long bytes,
      List<Machine> machines) {}

  record BankStatus(
      String bank,
      Instant now,
      boolean linked,
      Storage storage,
      @Nullable Map<String, Object> latestCommitted,
      @Nullable Map<String, Object> lastEnded,
      List<Map<String, Object>> running) {}

  record SchemaView(String ids, List<Schema.Feature> features) {}

  List<Route> routes() {
    Schema schema = gateway.schema();
    return List.of(
        Route.of("GET /v1/status", "Shows how the bank and its runs stand.", StaffRole.values())
            .answers("Status", _ -> status()),
        Route.of("GET /v1/schema", "Names the features and the kind of id.", StaffRole.values())
            .answers(
                "Schema",
                _ -> new SchemaView(schema.textIds() ? "text" : "integer", schema.features())));
  }

  private BankStatus status() {
    BankHealth health = bank.health();
    List<Machine> machines =
        health.getMachinesList().stream()
            .map(m -> new Machine(m.getName(), m.getUp(), m.getMember(), m.getRetired()))
            .toList();
    return new BankStatus(
        gateway.bank(),
        scheduler.now(),
        gateway.bankLinked(),
        new Storage(
            health.getReady(),
            health.getSurvivable(),
            health.getSummary(),
            health.getPosition(),
            health.getBytes(),
            machines),
        gateway.history().latestCommitted().map(runs::summary).orElse(null),
        gateway.history().lastEnded().map(runs::summary).orElse(null),
        runs.summaries(gateway.history().running()));
  }
}
