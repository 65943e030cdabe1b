package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.index.store.Memory;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.node.BankNode;
import aloof.proto.CatalogCommand;
import aloof.proto.LoadReceipt;
import aloof.rpc.Caller;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.sim.SimDisk;
import aloof.sim.SimNetwork;
import aloof.sim.SimProcess;
import aloof.sim.SimRaft;
import aloof.sim.Simulation;
import aloof.storage.catalog.Bank;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.BankConfig;
import aloof.storage.catalog.Catalog;
import aloof.storage.load.BankClient;
import aloof.storage.load.Load;
import aloof.storage.load.PieceCopier;
import aloof.storage.piece.Batch;
import aloof.storage.piece.Disk;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One simulated bank of production nodes. A node's address is its name. */
final class SimBank {
  /** A record as it was given. */
  record Row(List<Double> values, long time) {
    static Row of(double... values) {
      return new Row(Arrays.stream(values).boxed().toList(), Batch.NO_TIME);
    }
  }

  final Simulation sim;
  final SimNetwork network;
  final Schema schema;
  final String name;
  final Steps steps = new Steps();
  final ServedCalls served = new ServedCalls();
  final NavigableMap<String, SimDisk> disks = new TreeMap<>();
  BankClient client;
  private final BankConfig config;
  private final int partitions;
  private final SimRaft group;
  private final Map<String, SimProcess> processes = new TreeMap<>();
  private final Map<String, BankNode> nodes = new TreeMap<>();
  private boolean bundling = true;
  private int loads;
  private long snapshots;

  SimBank(long seed, int size, Schema schema) {
    this(new Simulation(seed), "bank", size, schema);
  }

  SimBank(Simulation sim, String name, int size, Schema schema) {
    this.sim = sim;
    this.name = name;
    this.network = new SimNetwork(sim);
    this.schema = schema;
    NavigableMap<String, String> addresses = new TreeMap<>();
    IntStream.range(0, size).forEach(i -> addresses.put(name(i), name(i)));
    config = new BankConfig(name, schema, addresses, addresses.keySet().stream().limit(3).toList());
    group = new SimRaft(sim, network, config.members());
    addresses.keySet().forEach(this::start);
    client = client(sim.process(name + "-client"));
    awaitHealthy();
    partitions = bank().partitions();
  }

  List<String> members() {
    return config.members();
  }

  String name(int node) {
    return name + "-" + (char) ('a' + node);
  }

  /** A client whose writes are based on the records as they are now. */
  BankClient request() {
    return client.ifMatch(client.etag());
  }

  BankClient client(SimProcess process) {
    return client(process, Role.CLIENT);
  }

  BankClient client(SimProcess process, Role role) {
    var port = network.attach(process, process.name(), new Caller(role, name, "loader"));
    var made = new BankClient(config.members(), steps.watch(Network.class, port, process), process);
    return bundling ? made : made.withoutBundles();
  }

  /** The first command that was withheld reaches the catalog after all. */
  void deliverLate() {
    SimProcess process = sim.process("late");
    var port = network.attach(process, "late", new Caller(Role.CLIENT, name, "loader"));
    new BankCaller(config::members, port, process)
        .askCatalog(BankCalls.COMMAND, steps.withheld.getFirst());
  }

  <Q extends Message> void call(String node, Method<Q, ?> method, Q request) {
    SimProcess process = sim.process("caller");
    var port = network.attach(process, "caller", new Caller(Role.CLIENT, name, "operator"));
    var _ = process.join(port.call(node, method, request, Duration.ofMinutes(1)));
  }

  PieceCopier copier() {
    SimProcess process = sim.process("copier");
    var port = network.attach(process, "copier", new Caller(Role.BACKUP, name, "backup"));
    return new PieceCopier(config.members(), port, process);
  }

  /** Without bundling, a few rows take the path of a large load. */
  SimBank bundling(boolean on) {
    bundling = on;
    client = on ? client : client.withoutBundles();
    return this;
  }

  /** Lets a day pass in no time, as far as undoing goes, and erases what can then be erased. */
  void endUndoAndCompact() {
    client.endUndo();
    client.compact();
  }

  /** Starts a node, old or new, unless it is running. */
  void start(String node) {
    if (processes.containsKey(node) && !process(node).crashed()) {
      return;
    }
    SimProcess process = sim.process(node);
    boolean member = config.members().contains(node);
    var port =
        network.attach(process, node, new Caller(member ? Role.GATEWAY : Role.NODE, name, node));
    SimRaft.Log log = member ? group.join(process) : null;
    Disk disk = disks.computeIfAbsent(node, _ -> new SimDisk(sim)).mount(process);
    BankNode made =
        new BankNode(
            config,
            node,
            node,
            steps.watch(Disk.class, disk, process),
            new SimDisk(sim).mount(process),
            new Memory(),
            log,
            steps.watch(Network.class, port, process),
            served.watch(node, steps.watch(Endpoint.class, port, process)),
            process);
    if (member) {
      log.start();
    }
    made.start();
    processes.put(node, process);
    nodes.put(node, made);
  }

  void startAll() {
    List.copyOf(disks.keySet()).forEach(this::start);
  }

  SimProcess process(String node) {
    return processes.get(node);
  }

  BankNode node(String node) {
    return nodes.get(node);
  }

  void cutPower(String node) {
    process(node).crash();
    disks.get(node).losePower();
  }

  /** Stops a node and gives it other pieces. A member also loses its catalog. */
  void replaceDisk(String node, Map<String, ByteString> image) {
    process(node).crash();
    disks.get(node).restore(image);
    if (config.members().contains(node)) {
      group.wipe(node);
    }
  }

  /** Gives all members empty disks, so that they found the bank anew. The others run on. */
  void emptyMembers() {
    config.members().forEach(member -> replaceDisk(member, Map.of()));
    group.loseLog();
    startAll();
  }

  /** Returns what puts the members' folders back as they are now. The others run on. */
  Runnable copyMembers() {
    Runnable log = group.copyFolders();
    var images = Maps.toMap(config.members(), member -> disks.get(member).image());
    return () -> {
      images.forEach(this::replaceDisk);
      log.run();
      startAll();
    };
  }

  /** Returns what restarts all machines, with the members' last saved states being those of now. */
  Runnable restartFromHere() {
    Runnable states = group.saveStates();
    return () -> {
      disks.keySet().forEach(this::cutPower);
      states.run();
      startAll();
    };
  }

  /** No member begins a new history by itself any more, as if they were slow to. */
  void hideRestarts() {
    group.hideRestarts();
  }

  /** Lets much time pass quickly, with all nodes paused. */
  void skip(Duration time) {
    processes.values().forEach(SimProcess::pause);
    sim.runFor(time);
    processes.values().forEach(SimProcess::resume);
    awaitHealthy();
  }

  /** Gets the catalog's log entries from now on. */
  List<CatalogCommand> catalogEntries() {
    List<CatalogCommand> entries = new ArrayList<>();
    group.observe(
        (machine, command, _) -> {
          if (machine.equals(Catalog.NAME)) {
            entries.add(CatalogCommand.parseFrom(command));
          }
        });
    return entries;
  }

  String leader() {
    return group.leader().orElseThrow();
  }

  /** A running member, the leader if there is one. */
  String member() {
    return group
        .leader()
        .filter(leader -> process(leader).running())
        .orElseGet(
            () -> config.members().stream().filter(m -> process(m).running()).findFirst().get());
  }

  Bank bank() {
    return node(member()).bank();
  }

  void awaitHealthy() {
    sim.runFor(Duration.ofSeconds(5));
    assertTrue(client.awaitCopies(Duration.ofMinutes(5)).getReady());
  }

  /** Cuts the next snapshot, counting from 1, and returns its position. */
  long pin() {
    return bank().pin(++snapshots, Long.MAX_VALUE);
  }

  RecordId id(long number) {
    return schema.textIds() ? RecordId.of("id-" + number) : RecordId.of(number);
  }

  /** Rows with these ids, whose first value is the id and whose others are the given one. */
  NavigableMap<RecordId, Row> rows(int from, int to, double value) {
    NavigableMap<RecordId, Row> rows = new TreeMap<>();
    for (int id = from; id < to; id++) {
      double[] values = new double[schema.size()];
      Arrays.fill(values, value);
      values[0] = id;
      rows.put(id(id), Row.of(values));
    }
    return rows;
  }

  /** Rows of zeros with these ids, for a schema of integer ids. */
  Batch zeros(int from, int rows) {
    return Batch.of(LongStream.range(from, from + rows).toArray(), new float[schema.size() * rows]);
  }

  /** Has eight loaders store one batch after another, for as long as the test runs. */
  void stream(Supplier<Batch> next) {
    for (int i = 0; i < 8; i++) {
      SimProcess loader = sim.process("loader-" + i);
      BankClient from = client(loader);
      loader.start("stream", () -> Stream.generate(next).forEach(rows -> load(from, rows)));
    }
  }

  LoadReceipt load(BankClient from, Batch rows) {
    try (Load load = from.load("load " + ++loads)) {
      load.add(rows);
      return load.commit();
    }
  }

  Batch batch(Map<RecordId, Row> rows) {
    Batch ids = batchOfIds(rows.keySet());
    return new Batch(
        rows.size(),
        ids.ids(),
        ids.textIds(),
        null,
        rows.values().stream().flatMap(row -> row.values().stream()).mapToDouble(v -> v).toArray(),
        rows.values().stream().mapToLong(Row::time).toArray());
  }

  Batch batchOfIds(Collection<RecordId> ids) {
    return schema.textIds()
        ? new Batch(
            ids.size(),
            null,
            ids.stream().map(id -> id.bytes().toByteArray()).toArray(byte[][]::new),
            null,
            null,
            null)
        : Batch.ofIds(ids.stream().mapToLong(RecordId::asLong).toArray());
  }

  LoadReceipt load(Map<RecordId, Row> rows) {
    return load(client, "load " + ++loads, rows);
  }

  LoadReceipt load(BankClient from, String key, Map<RecordId, Row> rows) {
    try (Load load = from.load(key)) {
      load.add(batch(rows));
      return load.commit();
    }
  }

  LoadReceipt delete(Collection<RecordId> ids) {
    return delete(client, ids);
  }

  LoadReceipt delete(BankClient from, Collection<RecordId> ids) {
    try (Load load = from.delete("delete " + ++loads)) {
      load.add(batchOfIds(ids));
      return load.commit();
    }
  }

  /** Everything that one node answers for the whole bank at a position. */
  NavigableMap<RecordId, List<Double>> read(String node, long position) {
    List<Integer> partitions = IntStream.range(0, this.partitions).boxed().toList();
    NavigableMap<RecordId, List<Double>> found = new TreeMap<>();
    double[] values = new double[schema.size()];
    for (LiveRows live : node(node).holdings().read(position, partitions, schema)) {
      for (int row = 0; row < live.rows().count(); row++) {
        if (!live.dead().get(row)) {
          live.rows().read(row, 1, values);
          assertNull(
              found.put(live.rows().id(row), Row.of(values).values()), "an id is live twice");
        }
      }
    }
    return found;
  }

  void assertReads(Map<RecordId, Row> expected, String node, long position) {
    NavigableMap<RecordId, List<Double>> values = new TreeMap<>();
    expected.forEach((id, row) -> values.put(id, row.values()));
    assertEquals(values, read(node, position), node + " at position " + position);
  }

  /** Cuts a snapshot, and has every running node read all of it. */
  void assertHolds(Map<RecordId, Row> expected) {
    long position = pin();
    disks.keySet().stream()
        .filter(node -> process(node).running())
        .forEach(node -> assertReads(expected, node, position));
  }

  /** How many disks hold each file. */
  Map<String, Integer> copies() {
    Map<String, Integer> copies = new TreeMap<>();
    disks
        .values()
        .forEach(disk -> disk.names().forEach(file -> copies.merge(file, 1, Integer::sum)));
    return copies;
  }

  /** The disks hold each listed piece three times, and nothing else. */
  void assertTidy() {
    assertEquals(client.health().getPieces(), copies().size());
    copies().forEach((file, count) -> assertEquals(3, count, file));
  }

  void assertEveryFileHasThreeCopies() {
    copies().forEach((file, count) -> assertTrue(count >= 3 || file.endsWith(".tmp"), file));
  }

  long diskBytes() {
    return disks.values().stream()
        .flatMap(disk -> disk.image().values().stream())
        .mapToLong(ByteString::size)
        .sum();
  }
}
