package aloof.sim;

import aloof.coordinator.Coordinator;
import aloof.gateway.ConsortiumClient;
import aloof.gateway.Gateway;
import aloof.gateway.Incarnation;
import aloof.gateway.LoadConfirmer;
import aloof.gateway.MemoryTokens;
import aloof.gateway.RevokedTokens;
import aloof.gateway.ScoreClient;
import aloof.ledger.History;
import aloof.link.TrustLog;
import aloof.model.Unavailable;
import aloof.node.BankNode;
import aloof.proto.Crossing;
import aloof.proto.FromBank;
import aloof.proto.HttpsConfig;
import aloof.proto.NewRevocations;
import aloof.proto.Points;
import aloof.proto.ToBank;
import aloof.rpc.Caller;
import aloof.rpc.CopyId;
import aloof.rpc.Endpoint;
import aloof.rpc.Link;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.solve.bank.Notary;
import aloof.storage.catalog.BankConfig;
import aloof.storage.load.BankClient;
import aloof.storage.load.PieceCopier;
import aloof.web.state.WebState;
import com.google.protobuf.Message;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A whole consortium of the production classes, on simulated machines. */
final class World {
  /** Sees messages between banks and coordinators, and may tamper with them. */
  interface Tap {
    default void leaving(Site site, FromBank message, Points sealed) {}

    default void entering(Site site, ToBank message) {}

    /** Called in place of handing a message to the coordinator. */
    default void arriving(Site site, FromBank message, Consumer<FromBank> coordinator) {
      coordinator.accept(message);
    }
  }

  /** A bank, or another copy of one on machines of its own. */
  final class Site {
    final String name;
    final int number;
    final List<Host> hosts = new ArrayList<>();
    final SimRaft group;

    final List<Site> otherCopies = new ArrayList<>();

    /** The newest process of each member. */
    final Map<String, Gateway> gateways = new TreeMap<>();

    /** Their tokens, in a world that has any. */
    final Map<String, WebState> webStates = new TreeMap<>();

    /** Whether one of its machines may have lost stored data since the bank was last whole. */
    boolean harmed;

    /** Whether it has ever tried to call a feed complete. That outlasts a storm. */
    boolean mayHaveFeed;

    /** Whether its auditors may have opted in to any member's run, and whether they surely have. */
    boolean mayJoinAny;

    // What its auditors have sent, whether or not it has arrived.
    boolean mayAnswerFineWindows;
    int grants;

    boolean joinsAny;

    /** When it first acknowledged that it takes any schema, in the simulation's nanoseconds. */
    long takesAnySchemaSince = Long.MAX_VALUE;

    /** How often it lost its policy, or a lost one came back over what it had set since. */
    int optInsOverruled;

    /** How often a lost policy came back, which overtakes every edit under way. */
    int recoveries;

    /**
     * Whether the ledger was rebuilt while it was out, so that it may be in doubt on its return.
     */
    boolean missedRebuild;

    /** Whether it is being restored, or waits for the operator after that. */
    boolean closed;

    /** Empty, or what sets a copy's processes and addresses apart. */
    private final String prefix;

    private final List<String> members;

    private Site(int number) {
      this(
          number,
          "",
          numbered("bank-" + (number + 1) + "-node-", plan.nodes().get(number)),
          List.of());
    }

    /** What its configs say. A machine reads it when it starts. */
    CopyId copyId = CopyId.FIRST;

    /** For a second copy that nothing tells from the first. */
    boolean mayLink;

    private Site(int number, String prefix, List<String> names, List<String> seated) {
      this.number = number;
      this.prefix = prefix;
      this.name = "bank-" + (number + 1);
      members =
          new ArrayList<>(seated.isEmpty() ? names.subList(0, Math.min(3, names.size())) : seated);
      group = new SimRaft(sim, network, members.stream().map(prefix::concat).toList());
      names.forEach(
          node ->
              hosts.add(
                  new Host(sim, prefix + node, members.contains(node) ? group : null, this::boot)));
    }

    private BankConfig config() {
      SortedMap<String, String> founders = new TreeMap<>();
      hosts
          .subList(0, plan.nodes().get(number))
          .forEach(host -> founders.put(nodeName(host), address(host)));
      Map<String, String> racks = new HashMap<>();
      hosts.forEach(host -> racks.put(nodeName(host), rack(host)));
      return new BankConfig(
          name,
          copyId,
          plan.schema(),
          founders,
          number == 1 ? 10 : 4,
          racks,
          this::memberAddresses);
    }

    /** Every other bank deals its machines to three racks. */
    String rack(Host host) {
      return number % 2 == 0 ? "rack-" + hosts.indexOf(host) % 3 : "";
    }

    private String address(Host host) {
      return host.address().substring(prefix.length());
    }

    private List<String> memberAddresses() {
      return members.stream()
          .flatMap(member -> hosts.stream().filter(host -> nodeName(host).equals(member)))
          .map(this::address)
          .toList();
    }

    /** Empty machines with this bank's configs, in another network. They are not started. */
    Site copy() {
      Site copy =
          new Site(
              number,
              "copy-" + ++copies + "-",
              hosts.stream().map(host -> host.name).toList(),
              members);
      copy.copyId = copyId;
      otherCopies.add(copy);
      IntStream.range(0, hosts.size()).forEach(i -> copy.hosts.get(i).port = hosts.get(i).port);
      return copy;
    }

    void loseOptIn() {
      joinsAny = false;
      optInsOverruled++;
    }

    /** The name that a machine has in its bank. */
    String nodeName(Host host) {
      return host.name.substring(prefix.length());
    }

    /** Gives a stopped member's seat to a plain node, if it can be moved now. */
    boolean handOver(Host lost, Host successor) {
      if (!group.handOver(lost.name, successor.name)) {
        return false;
      }
      members.set(members.indexOf(lost.name), successor.name);
      gateways.remove(lost.name);
      histories.remove(lost.name);
      lost.group = null;
      successor.group = group;
      successor.kill();
      successor.start();
      return true;
    }

    /** Once the ledger keeps the cap, a successor's config need not have it. */
    private OptionalLong configuredCap(Host host) {
      boolean kept =
          coordinatorAt.values().stream()
              .flatMap(coordinator -> coordinator.ledger().members().find(name).stream())
              .anyMatch(bank -> bank.getProgress().getSafeguards().getPolicy().hasConfiguredCap());
      return kept && hosts.indexOf(host) >= 3 ? OptionalLong.empty() : plan.cap();
    }

    private Network within(Network port) {
      return new Network() {
        @Override
        public <Q extends Message, R extends Message> CompletableFuture<R> call(
            String address, Method<Q, R> method, Q request, Duration timeout) {
          return port.call(prefix + address, method, request, timeout);
        }

        @Override
        public boolean refuses(String address) {
          return port.refuses(prefix + address);
        }
      };
    }

    private void tap(Crossing crossing) {
      if (!prefix.isEmpty()) {
        sim.check(
            mayLink || !crossing.getSent().hasReport(), "A second copy of %s spoke for it", name);
      } else if (crossing.hasSent()) {
        taps.forEach(tap -> tap.leaving(this, crossing.getSent(), crossing.getSealedValues()));
      } else {
        taps.forEach(tap -> tap.entering(this, crossing.getReceived()));
      }
    }

    /** Starts a machine that the bank was not founded with. */
    Host addMachine() {
      Host host = new Host(sim, name + "-node-" + (hosts.size() + 1), null, this::boot);
      hosts.add(host);
      host.start();
      return host;
    }

    private void boot(Host host) {
      SimProcess process = host.process();
      Caller identity =
          new Caller(host.group == null ? Role.NODE : Role.GATEWAY, name, nodeName(host));
      var port = network.attach(process, host.address(), identity);
      SimRaft.Log log = host.group == null ? null : group.join(process);
      Incarnation incarnation =
          log == null ? null : new Incarnation(name, copyId, prefix.isEmpty(), log, process);
      var booted = new AtomicReference<BankNode>();
      Endpoint guarded =
          log == null
              ? port
              : incarnation.guard(port, () -> booted.get().bank().head().getRestoring());
      var node =
          new BankNode(
              config(),
              nodeName(host),
              address(host),
              host.disk.mount(process),
              host.indexDisk.mount(process),
              new FixedMemory(sim.pick(List.of(32L << 10, 1L << 30))),
              log,
              within(port),
              guarded,
              process);
      booted.set(node);
      if (log != null) {
        var gateway =
            new Gateway(
                new Gateway.Config(
                    name,
                    plan.schema(),
                    this::memberAddresses,
                    coordinatorAddresses(),
                    configuredCap(host),
                    false,
                    Path.of("target", "never-written")),
                log,
                node.bank(),
                incarnation,
                tokens(host, log),
                (address, receiver) -> dial(host, identity, address, receiver),
                within(port),
                guarded,
                process,
                new TrustLog(log, _ -> true),
                _ -> Notary.NONE,
                this::tap);
        gateways.put(host.name, gateway);
        if (prefix.isEmpty()) {
          histories.put(host.name, gateway.history());
        }
        log.start();
        gateway.start();
      }
      node.start();
    }

    private RevokedTokens tokens(Host host, SimRaft.Log log) {
      if (!hasTokens) {
        return new MemoryTokens();
      }
      var state = new WebState(log, host.process(), HttpsConfig.getDefaultInstance());
      webStates.put(host.name, state);
      return state;
    }

    private Link<FromBank> dial(
        Host host, Caller identity, String address, Consumer<ToBank> receiver) {
      Host server = coordinators.get(coordinatorAddresses().indexOf(address));
      Coordinator coordinator = coordinatorAt.get(server.name);
      return SimLink.<FromBank, ToBank>open(
          sim,
          network,
          host.process(),
          identity,
          receiver,
          server.process(),
          link -> prefix.isEmpty() ? tapped(coordinator.accept(link)) : coordinator.accept(link));
    }

    private Consumer<FromBank> tapped(Consumer<FromBank> coordinator) {
      return message -> {
        Consumer<FromBank> chain = coordinator;
        for (Tap tap : taps) {
          Consumer<FromBank> next = chain;
          chain = m -> tap.arriving(this, m, next);
        }
        chain.accept(message);
      };
    }

    /** The name of the process that loads this bank's records. */
    String clientName() {
      return prefix + name + "-client";
    }

    BankClient client(SimProcess process) {
      return new BankClient(this::memberAddresses, as(Role.CLIENT, process), process);
    }

    LoadConfirmer confirmer(SimProcess process, boolean beforeJoining) {
      return new LoadConfirmer(
          as(Role.CLIENT, process), this::memberAddresses, process, beforeJoining);
    }

    /** As a command does from the bank's own folder. */
    <Q extends Message, R extends Message> R askGateways(
        SimProcess process, Method<Q, R> method, Q request) {
      return askInTurn(
          process, as(Caller.ownBackup(name), process), memberAddresses(), method, request);
    }

    <Q extends Message, R extends Message> R askAsAuditor(
        SimProcess process, Method<Q, R> method, Q request) {
      return askInTurn(process, as(Role.AUDITOR, process), memberAddresses(), method, request);
    }

    void confirmRevocations(SimProcess process, NewRevocations made) {
      new LoadConfirmer(as(Role.BACKUP, process), this::memberAddresses, process, false)
          .confirmRevocations(made, "");
    }

    PieceCopier copier(SimProcess process) {
      return new PieceCopier(memberAddresses(), as(Role.BACKUP, process), process);
    }

    ScoreClient scores(SimProcess process) {
      return new ScoreClient(as(Caller.ownClient(name), process), this::memberAddresses, process);
    }

    private Network as(Role role, SimProcess process) {
      return as(new Caller(role, name, process.name()), process);
    }

    private Network as(Caller caller, SimProcess process) {
      return within(network.attach(process, process.name(), caller));
    }
  }

  final Simulation sim;
  final Plan plan;
  final int founders;
  final SimNetwork network;
  final SimRaft ledger;
  final List<Host> coordinators;
  final List<Site> sites;
  final List<Tap> taps = new ArrayList<>();

  /** What the newest process of each coordinator and gateway would show its readers. */
  final Map<String, History> histories = new TreeMap<>();

  private final Map<String, Coordinator> coordinatorAt = new HashMap<>();

  private final boolean hasTokens;

  /** How many other copies of banks have been made. */
  private int copies;

  /** The ledger is founded with the first so many banks. The others run, and may be admitted. */
  World(Simulation sim, Plan plan, int founders, boolean hasTokens) {
    this.hasTokens = hasTokens;
    this.founders = founders;
    this.sim = sim;
    this.plan = plan;
    network = new SimNetwork(sim);
    List<String> names = numbered("coordinator-", 3);
    ledger = new SimRaft(sim, network, names);
    coordinators = names.stream().map(name -> new Host(sim, name, ledger, this::boot)).toList();
    sites = IntStream.range(0, plan.nodes().size()).mapToObj(Site::new).toList();
    hosts().forEach(Host::start);
  }

  private static List<String> numbered(String prefix, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(n -> prefix + n).toList();
  }

  private void boot(Host host) {
    var identity = new Caller(Role.COORDINATOR, "", host.name);
    SimRaft.Log log = ledger.join(host.process());
    var port = network.attach(host.process(), host.address(), identity);
    var coordinator =
        new Coordinator(
            new Coordinator.Config(
                host.name,
                plan.schema(),
                founders(),
                () -> coordinators.stream().map(Host::address).toList()),
            log,
            new TrustLog(log, _ -> true),
            port,
            port,
            host.process());
    coordinatorAt.put(host.name, coordinator);
    histories.put(host.name, coordinator.ledger().history());
    log.start();
    coordinator.start();
  }

  private SortedMap<String, String> founders() {
    SortedMap<String, String> banks = new TreeMap<>();
    sites.subList(0, founders).forEach(site -> banks.put(site.name, ""));
    return banks;
  }

  private List<String> coordinatorAddresses() {
    return coordinators.stream().map(Host::address).toList();
  }

  List<Host> hosts() {
    return Stream.concat(coordinators.stream(), sites.stream().flatMap(s -> s.hosts.stream()))
        .toList();
  }

  Host host(String name) {
    return hosts().stream().filter(host -> host.name.equals(name)).findAny().orElseThrow();
  }

  Site site(String name) {
    return sites.stream().filter(site -> site.name.equals(name)).findAny().orElseThrow();
  }

  /** As a command does from the hub's own folder. */
  <Q extends Message, R extends Message> R askCoordinators(
      SimProcess process, Method<Q, R> method, Q request) {
    Network port =
        network.attach(process, process.name(), new Caller(Role.BACKUP, "", process.name()));
    return askInTurn(process, port, coordinatorAddresses(), method, request);
  }

  private static <Q extends Message, R extends Message> R askInTurn(
      SimProcess process, Network port, List<String> members, Method<Q, R> method, Q request) {
    Unavailable last = null;
    for (String member : members) {
      try {
        return process.join(port.call(member, method, request, Duration.ofSeconds(20)));
      } catch (Unavailable e) {
        last = e;
      }
    }
    throw last;
  }

  ConsortiumClient operator(SimProcess process) {
    var identity = new Caller(Role.OPERATOR, "", process.name());
    return new ConsortiumClient(
        network.attach(process, process.name(), identity), coordinatorAddresses(), process);
  }
}
