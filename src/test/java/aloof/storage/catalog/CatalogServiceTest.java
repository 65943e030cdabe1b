package aloof.storage.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogReply;
import aloof.raft.ReplicatedLog;
import aloof.rpc.Caller;
import aloof.rpc.Method;
import aloof.rpc.Role;
import aloof.sim.SimNetwork;
import aloof.sim.SimProcess;
import aloof.sim.SimRaft;
import aloof.sim.Simulation;
import com.google.common.reflect.Reflection;
import com.google.protobuf.Message;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All of a large bank calls one member at once. Each use of its log takes a simulated 100 ms. */
class CatalogServiceTest {
  private static final int CALLERS = 200;

  private final Simulation sim = new Simulation(1);
  private final SimNetwork network = new SimNetwork(sim);
  private final SimProcess member = sim.process("member");
  private final SimNetwork.Port callers =
      network.attach(sim.process("loader"), "loader", new Caller(Role.CLIENT, "bank", "loader"));
  private final Catalog catalog = new Catalog();
  private int atTheLog;
  private int mostAtTheLog;
  private int entries;
  private Duration logTime = Duration.ofMillis(100);

  @BeforeEach
  void serve() {
    var port = network.attach(member, "member", new Caller(Role.GATEWAY, "bank", "member"));
    SimRaft.Log raft = new SimRaft(sim, network, List.of("member")).join(member);
    raft.register(catalog);
    raft.start();
    ReplicatedLog log = slow(raft);
    var config =
        new BankConfig(
            "bank",
            new Schema(List.of(new Schema.Feature("a", 1)), false),
            new TreeMap<>(Map.of("member", "member")),
            List.of("member"));
    var roster = new Roster(member);
    var bank = new Bank(config, catalog, roster, log, port, member);
    new CatalogService("member", bank, catalog, roster, log, member).serve(port);
    assertTrue(sim.runUntil(() -> raft.leaderTerm() != 0, Duration.ofMinutes(1)));
  }

  private ReplicatedLog slow(ReplicatedLog log) {
    return Reflection.newProxy(
        ReplicatedLog.class,
        (_, method, arguments) -> {
          if (List.of("submit", "catchUp").contains(method.getName())) {
            mostAtTheLog = Math.max(mostAtTheLog, ++atTheLog);
            entries += method.getName().equals("submit") ? 1 : 0;
            member.sleep(logTime);
            atTheLog--;
          }
          try {
            return method.invoke(log, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  private <Q extends Message, R extends Message> List<R> allCall(
      Method<Q, R> method, IntFunction<Q> request) {
    List<CompletableFuture<R>> replies =
        IntStream.range(0, CALLERS)
            .mapToObj(i -> callers.call("member", method, request.apply(i), Duration.ofSeconds(20)))
            .toList();
    sim.runFor(Duration.ofSeconds(21));
    return replies.stream().map(reply -> reply.getNow(null)).toList();
  }

  @Test
  void aNewBankIsFoundedOnceForAllWhoAsk() {
    allCall(BankCalls.QUERY, _ -> CatalogQuery.newBuilder().setMinRevision(1).build())
        .forEach(update -> assertEquals(1, update.getHead().getRevision()));
  }

  @Test
  void aRefusalConcernsOnlyItsOwnCommandOfAnEntry() {
    var replies =
        IntStream.range(0, 20)
            .mapToObj(i -> CatalogCommand.newBuilder().setBegin(i % 2 == 0 ? "" : "load " + i))
            .map(c -> callers.call("member", BankCalls.COMMAND, c.build(), Duration.ofSeconds(20)))
            .toList();
    sim.runFor(Duration.ofSeconds(21));
    for (int i = 0; i < replies.size(); i += 2) {
      assertInstanceOf(Refusal.class, replies.get(i).exceptionNow());
      assertTrue(replies.get(i + 1).join().getResult().getTicket() > 0);
    }
    assertEquals(10, catalog.head().getOpenTicketsCount());
  }

  @Test
  void readsShareTheirLookAtTheLog() {
    allCall(BankCalls.QUERY, _ -> CatalogQuery.getDefaultInstance());
    mostAtTheLog = 0;
    allCall(BankCalls.QUERY, _ -> CatalogQuery.newBuilder().setLatest(true).build())
        .forEach(update -> assertEquals(catalog.head(), update.getHead()));
    assertEquals(1, mostAtTheLog);
  }

  /** Begins the loads together, commits one each 5 ms after a wait, and counts those entries. */
  private int entriesOfCommits(String name, int loads, Duration wait) {
    logTime = Duration.ZERO;
    List<CompletableFuture<CatalogReply>> begun =
        IntStream.range(0, loads)
            .mapToObj(i -> send(CatalogCommand.newBuilder().setBegin(name + i)))
            .toList();
    sim.runFor(wait);
    entries = 0;
    long position = catalog.head().getPosition();
    for (int i = 0; i < loads; i++) {
      var command = CatalogCommand.newBuilder();
      command
          .getCommitBuilder()
          .getWrittenBuilder()
          .setTicket(begun.get(i).join().getResult().getTicket());
      command.getCommitBuilder().getReceiptBuilder().setKey(name + i).setDeletion(true);
      var _ = send(command);
      sim.runFor(Duration.ofMillis(5));
    }
    sim.runFor(Duration.ofMillis(100));
    assertEquals(position + loads, catalog.head().getPosition());
    return entries;
  }

  private CompletableFuture<CatalogReply> send(CatalogCommand.Builder command) {
    return callers.call("member", BankCalls.COMMAND, command.build(), Duration.ofSeconds(20));
  }

  @Test
  void aCrowdsCommitsShareEntriesHoweverQuickTheLogIs() {
    int crowd = entriesOfCommits("day ", CALLERS, Duration.ofSeconds(3));
    int large = entriesOfCommits("first load ", CALLERS, Duration.ofMinutes(1));
    assertTrue(2 * crowd < large, crowd + " and " + large + " entries");
  }

  @Test
  void commandsShareEntriesAndAllCommit() {
    var replies =
        allCall(BankCalls.COMMAND, i -> CatalogCommand.newBuilder().setBegin("load " + i).build());
    assertEquals(
        CALLERS, replies.stream().map(reply -> reply.getResult().getTicket()).distinct().count());
    assertEquals(1, mostAtTheLog);
    assertTrue(entries <= 4, entries + " entries");
  }
}
