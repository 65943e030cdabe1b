package aloof.storage.load;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.BankHealth;
import aloof.proto.BankMachine;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogReply;
import aloof.proto.CatalogResult;
import aloof.proto.CatalogUpdate;
import aloof.proto.CompactRequest;
import aloof.proto.LoadNote;
import aloof.proto.LoadReceipt;
import aloof.proto.LoadsQuery;
import aloof.proto.MachineHealth;
import aloof.proto.NodeReport;
import aloof.proto.SchemaChange;
import aloof.proto.VersionRules;
import aloof.proto.WriteTicket;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.storage.catalog.Bank;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.BankSchemas;
import aloof.storage.catalog.Catalog;
import aloof.storage.catalog.Etags;
import aloof.storage.catalog.Grounds;
import aloof.storage.catalog.Placement;
import aloof.task.Scheduler;
import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A bank's storage, for its own staff's programs. Calls block through failovers, and throw {@link
 * aloof.model.Unavailable} after half a minute without an answer. Safe for many threads.
 */
public final class BankClient {
  private static final int MAX_SOURCE_CHARS = 120;
  private static final Duration UPKEEP_TIMEOUT = Duration.ofHours(6);

  /**
   * Under this size, a piece's three files and its share of a connection to each machine cost more
   * than writing its rows twice.
   */
  private static final long BUNDLE_UNDER_BYTES = 384 << 10;

  /**
   * An undo's receipt.
   *
   * @param repeated whether the load had been undone before, so that nothing changed now
   * @param revision see {@link Etags#after}
   */
  public record Undone(LoadReceipt receipt, boolean repeated, long revision) {}

  /**
   * A note as it stood when it was read, for {@link Load#require}.
   *
   * @param forgotten undos have gone back past all that the catalog keeps of it
   */
  public record Note(String name, long version, Optional<ByteString> value, boolean forgotten) {}

  /** The bank's founding schema, and see {@link BankSchemas}. */
  public record Columns(Schema founding, Schema inForce, Schema required, Schema wanted) {
    static Columns of(CatalogHead head) {
      return new Columns(
          Schema.from(head.getSchema()),
          BankSchemas.inForce(head),
          BankSchemas.required(head),
          BankSchemas.wanted(head));
    }
  }

  private final long bundleUnderBytes;
  private final LoadReceipt label;
  private final Optional<Precondition> precondition;
  private final BankCaller peers;
  private final Scheduler scheduler;

  /**
   * @param members the addresses of the nodes that hold the bank's catalog
   */
  public BankClient(List<String> members, Network network, Scheduler scheduler) {
    this(() -> members, network, scheduler);
  }

  /** Follows the members as they change. */
  public BankClient(Supplier<List<String>> members, Network network, Scheduler scheduler) {
    this(
        BUNDLE_UNDER_BYTES,
        LoadReceipt.getDefaultInstance(),
        Optional.empty(),
        new BankCaller(members, network, scheduler),
        scheduler);
  }

  private BankClient(
      long bundleUnderBytes,
      LoadReceipt label,
      Optional<Precondition> precondition,
      BankCaller peers,
      Scheduler scheduler) {
    this.precondition = precondition;
    this.label = label;
    this.bundleUnderBytes = bundleUnderBytes;
    this.peers = peers;
    this.scheduler = scheduler;
  }

  /**
   * A client whose small loads take the path of large ones, so that tests reach it with few rows.
   */
  public BankClient withoutBundles() {
    return new BankClient(0, label, precondition, peers, scheduler);
  }

  /** A client whose receipts name this file or database. */
  public BankClient from(String source) {
    return labelled(label.toBuilder().setSource(Ascii.truncate(source, MAX_SOURCE_CHARS, "...")));
  }

  /** A gateway's client whose receipts name this person. Any other's name its key. */
  public BankClient by(String person) {
    return labelled(label.toBuilder().setBy(person));
  }

  /**
   * A client whose writes throw {@link aloof.model.Conflict} rather than overrule a change that
   * came after this etag. Any other's writes hold for as long as its process keeps sending them.
   */
  public BankClient ifMatch(String etag) {
    return given(new Precondition(Etags.parse(etag), false));
  }

  /** The same for a sender who names no etag, and so may only add new ids. */
  public BankClient onlyNew() {
    return given(Precondition.ONLY_NEW);
  }

  private BankClient given(Precondition base) {
    return new BankClient(bundleUnderBytes, label, Optional.of(base), peers, scheduler);
  }

  private BankClient labelled(LoadReceipt.Builder changed) {
    return new BankClient(bundleUnderBytes, changed.build(), precondition, peers, scheduler);
  }

  public Columns columns() {
    var latest = CatalogQuery.newBuilder().setLatest(true).build();
    return Columns.of(peers.awaitCatalog(BankCalls.QUERY, latest).getHead());
  }

  /**
   * Has each member note its start now, by a command that changes nothing else. Its first load
   * would do so, and outdate the expiry's count and the other loads' checks.
   */
  public void wakeMembers() {
    peers.tellMembers(
        BankCalls.COMMAND, CatalogCommand.newBuilder().setAbortTicket(0).setIfLife(0).build());
  }

  /** The addresses of the machines that a day's load from this host would call, but for members. */
  public List<String> likelyPeers() {
    Target target = Target.following(state(), peers, scheduler).get();
    Placement placement = target.placement();
    Stream<BankMachine> machines =
        placement.partitions() < Load.NIGHTS_BUNDLED
            ? placement.candidates(0).stream()
            : target.ledFromHere(0, peers).stream().flatMap(p -> placement.holders(p).stream());
    return machines.map(BankMachine::getAddress).distinct().toList();
  }

  /** The features that a load must have. */
  public Schema schema() {
    return columns().required();
  }

  /**
   * Has every id replaced by a pseudonym as it is loaded. Refused after the bank's first load, and
   * ends any load that has yet to commit. Safe to repeat.
   *
   * @param key secret and random
   */
  public void usePseudonyms(ByteString key) {
    CatalogHead head = headWithWrites();
    if (BankSchemas.pseudonyms(head).areOn()) {
      return;
    }
    // The catalog's own check doesn't know of loads before release 0.4.0.
    if (head.getNewestBegun() > 0
        || loads(1000).stream().anyMatch(load -> load.getRows() > 0)
        || records(OptionalLong.empty()).countByDay(ZoneOffset.UTC).records() > 0) {
      throw BankSchemas.tooLateForPseudonyms();
    }
    head.getOpenTicketsList()
        .forEach(open -> command(CatalogCommand.newBuilder().setAbortTicket(open.getNumber())));
    command(CatalogCommand.newBuilder().setSchema(SchemaChange.newBuilder().setPseudonymKey(key)));
  }

  /** Begins or resumes a load that adds rows, replacing any stored ones with the same ids. */
  public Load load(String key) {
    return new Load(
        claim(key, false), BankSchemas::required, bundleUnderBytes, precondition, peers, scheduler);
  }

  /** The same, for rows with these features, which must include the required ones. */
  public Load load(String key, Schema columns) {
    return load(key, _ -> columns);
  }

  /** The same, with the features chosen from the bank's at the load's beginning. */
  public Load load(String key, Function<Columns, Schema> choice) {
    return new Load(
        claim(key, false),
        head -> choice.apply(Columns.of(head)).with(BankSchemas.pseudonyms(head)),
        bundleUnderBytes,
        precondition,
        peers,
        scheduler);
  }

  /** Begins or resumes a load of ids to remove. Repeated and unknown ids are no error. */
  public Load delete(String key) {
    return new Load(
        claim(key, true), BankSchemas::required, bundleUnderBytes, precondition, peers, scheduler);
  }

  /**
   * For a dry run: the load that this key was committed by, to compare rows with. Unlike a repeat,
   * it leaves no trace, so no undo gives way to it.
   */
  public Optional<Load> recall(String key, boolean deletion) {
    return receipt(key)
        .map(
            first ->
                CatalogReply.newBuilder().setResult(CatalogResult.newBuilder().setReceipt(first)))
        .map(
            reply ->
                new Load(
                    claim(key, deletion),
                    reply.setUpdate(state()).build(),
                    BankSchemas::required,
                    bundleUnderBytes,
                    Optional.empty(),
                    peers,
                    scheduler));
  }

  /**
   * For a dry run of rows with these columns.
   *
   * @param lacksTime whether they have no event times, and stored records may
   */
  public StripCheck stripCheck(Schema columns, boolean lacksTime) {
    CatalogUpdate state = state();
    return new StripCheck(
        columns,
        lacksTime,
        state.getHead().getLayout().getPartitions(),
        new IdLookup(
            VersionRules.getDefaultInstance(), columns.attributes(), state, peers, scheduler));
  }

  /**
   * The orders of features in which releases before 0.6.0 have loaded, as far as receipts go back.
   */
  public List<List<String>> earlierOrders() {
    List<LoadReceipt> loads = loads(Integer.MAX_VALUE);
    CatalogHead head = state().getHead();
    return loads.stream()
        .filter(load -> Grounds.isBeforeSixth(load) && load.getAdded() + load.getReplaced() > 0)
        .filter(load -> load.getUndoes() == 0 && !load.getDeletion() && !load.getExpiry())
        .map(LoadReceipt::getColumns)
        .distinct()
        .map(number -> BankSchemas.columns(head, number).names())
        .toList();
  }

  /**
   * Gathers rows with versions.
   *
   * @param keepValues false if they are only to be judged
   * @param folder where to sort those that don't fit the memory
   */
  public VersionedLoad versioned(
      VersionRules rules, Schema columns, boolean keepValues, Path folder) {
    return new VersionedLoad(rules, columns, keepValues, folder, peers, scheduler);
  }

  /** Oldest first. */
  public List<LoadReceipt> undosAfter(long position) {
    return restampsAfter(position, List.of());
  }

  /** The undos, and the loads that may have replaced a stamp of one of these feeds. */
  public List<LoadReceipt> restampsAfter(long position, List<Integer> feeds) {
    var query = LoadsQuery.newBuilder().setUndosAfter(position).addAllRestamped(feeds).build();
    return peers.awaitCatalog(BankCalls.LOADS, query).getReceiptsList();
  }

  private LoadReceipt claim(String key, boolean deletion) {
    return label.toBuilder().setKey(key).setDeletion(deletion).setKeepsPast(true).build();
  }

  /**
   * Takes back the load with this key: its ids get the rows that they had before, unless those have
   * expired since. Refused while a later load that touched one of the ids stands. Safe to repeat.
   */
  public Undone undo(String key) {
    LoadReceipt load =
        receipt(key)
            .orElseThrow(() -> new Refusal("No acknowledged load has the key '" + key + "'."));
    if (load.getKeepRule()) {
      throw new Refusal("The keep rule is not undone. Set it again with aloof expire.");
    }
    UndoChains chains = UndoChains.read(peers);
    Optional<LoadReceipt> first = chains.standingUndo(load.getPosition());
    if (first.isPresent()) {
      long revision = noteRepeat(first.get()).getRevision();
      chains = UndoChains.read(peers);
      Optional<LoadReceipt> standing = chains.standingUndo(load.getPosition());
      if (standing.isPresent()) {
        return new Undone(standing.get(), true, revision);
      }
    }
    LoadReceipt claim = claim(chains.nextKey(load.getPosition()), false);
    return new Undo(load, claim, precondition, peers, scheduler).run();
  }

  /** Keeps an undo that was given up from overruling it. One may have got in first: look again. */
  private CatalogResult noteRepeat(LoadReceipt change) {
    return command(CatalogCommand.newBuilder().setBegin(change.getKey()));
  }

  /** The undo by which this load is taken back now, if any. */
  public Optional<LoadReceipt> standingUndo(LoadReceipt load) {
    return UndoChains.read(peers).standingUndo(load.getPosition());
  }

  private Optional<LoadReceipt> receipt(String key) {
    var query = LoadsQuery.newBuilder().setKey(key).build();
    return peers.askCatalog(BankCalls.LOADS, query).getReceiptsList().stream().findFirst();
  }

  /** The first position whose load can still be undone. */
  public long undoableFrom() {
    return Catalog.undoableFrom(state().getHead());
  }

  /** No load so far can be undone any more, and what was kept for that may be erased. */
  public void endUndo() {
    command(CatalogCommand.newBuilder().setEndUndo(state().getHead().getPosition() + 1));
  }

  /** The records of a snapshot, or else the newest. */
  public StoredRecords records(OptionalLong snapshot) {
    return new StoredRecords(snapshot, peers, scheduler);
  }

  /** The keys of the loads that are under way or can still be resumed. */
  public List<String> openLoads() {
    return headWithWrites().getOpenTicketsList().stream()
        .map(WriteTicket::getKey)
        .filter(key -> !key.isEmpty())
        .toList();
  }

  /** What the last committed load with such a {@link Load#note} left. */
  public Optional<ByteString> note(String name) {
    return readNote(name).value();
  }

  /** The same, for a load that builds on it. */
  public Note readNote(String name) {
    return readNote(name, peers);
  }

  static Note readNote(String name, BankCaller peers) {
    LoadNote note = peers.awaitCatalog(BankCalls.NOTE, LoadNote.newBuilder().setName(name).build());
    return new Note(
        name,
        note.getPosition(),
        note.getName().isEmpty() ? Optional.empty() : Optional.of(note.getValue()),
        note.getForgotten());
  }

  /** Of all notes that begin so, also those that are undone. */
  public List<String> noteNames(String prefix) {
    LoadNote asked = LoadNote.newBuilder().setName(prefix).build();
    return peers.awaitCatalog(BankCalls.NOTE_NAMES, asked).getNamesList();
  }

  /** Removes the stored rows with an earlier event time, under a key that can be undone. */
  public LoadReceipt expire(Instant before) {
    return Expiry.run(
        Expiry.key(scheduler.randomLong()),
        before,
        Optional.empty(),
        precondition,
        peers,
        scheduler);
  }

  /** Counts for {@link #expireAfter}, while the machines aren't yet busy with a day's loads. */
  public ExpiryCount countExpiry(Instant before) {
    return ExpiryCount.of(before, peers, scheduler);
  }

  /** An expiry as a step of this load's job, and so at most once for all its repeats. */
  public LoadReceipt expireAfter(LoadReceipt load, Instant before, Optional<ExpiryCount> ahead) {
    return Expiry.run(Expiry.keyAfter(load), before, ahead, precondition, peers, scheduler);
  }

  /**
   * That step's receipt, or that of a like expiry by which somebody has made up for it. An earlier
   * release's has a random key, and may have read the time otherwise, so any expiry after its load
   * counts.
   */
  public Optional<LoadReceipt> expiryAfter(LoadReceipt load, Instant before) {
    int since =
        Math.clamp(state().getHead().getPosition() - load.getPosition(), 1, Integer.MAX_VALUE);
    return receipt(Expiry.keyAfter(load))
        .or(
            () ->
                loads(since).reversed().stream()
                    .filter(change -> change.getPosition() > load.getPosition())
                    .filter(
                        change ->
                            Grounds.isBeforeSixth(load)
                                ? change.getExpiry()
                                : Expiry.isReceiptOf(before, change))
                    .findFirst());
  }

  /**
   * The bank's last change, if it is this very expiry. It is then repeated, and changes nothing.
   */
  public Optional<LoadReceipt> repeatExpiry(Instant before) {
    Optional<LoadReceipt> same =
        loads(1).stream().filter(last -> Expiry.isReceiptOf(before, last)).findFirst();
    same.ifPresent(this::noteRepeat);
    return same.filter(last -> loads(1).contains(last));
  }

  /** From now on, each cut of a snapshot first expires rows older than this. Zero ends the rule. */
  public void keepFor(Duration age) {
    if (age.isNegative()) {
      throw new Refusal("The age to keep records for can't be negative.");
    }
    set(
        CatalogCommand.newBuilder().setKeepMillis(age.toMillis()),
        "the keep rule",
        head -> head.getKeepMillis() == age.toMillis(),
        CatalogHead::getKeepReceipt);
  }

  /** The receipt of the rule's last change, unless an earlier release made it. */
  public Optional<LoadReceipt> keepReceipt() {
    return receipt(state().getHead().getKeepReceipt());
  }

  /** The age set by {@link #keepFor}. */
  public Duration keptFor() {
    return Duration.ofMillis(state().getHead().getKeepMillis());
  }

  /**
   * Does now what happens by itself in time: merges small pieces and erases unseen rows.
   *
   * @return the machines that it took for down and left out, but for retired ones
   */
  @CanIgnoreReturnValue
  public Set<String> compact() {
    Set<String> leftOut = new TreeSet<>();
    // The second turn deletes the files that the others' compactions have replaced.
    for (int turn = 0; turn < 2; turn++) {
      CatalogUpdate state = state();
      var request = CompactRequest.newBuilder().addAllLeftOut(state.getDownList()).build();
      onRunningMachines(state, BankCalls.COMPACT, request);
      state.getHead().getLayout().getMachinesList().stream()
          .filter(machine -> machine.getState() != BankMachine.State.RETIRED)
          .map(BankMachine::getName)
          .filter(state.getDownList()::contains)
          .forEach(leftOut::add);
    }
    return leftOut;
  }

  /** Has every running machine verify all its copies now, and says how many it replaced. */
  public long scrub() {
    return onRunningMachines(state(), BankCalls.SCRUB, BankCalls.VOID).stream()
        .mapToLong(NodeReport::getRepaired)
        .sum();
  }

  /** Moves a machine's partitions to the others. {@link #health} shows when they have them. */
  public void retireMachine(String name) {
    setRetired(CatalogCommand.newBuilder().setRetireMachine(name), name, true);
  }

  /** Gives a retired machine a share of the partitions again. */
  public void readmitMachine(String name) {
    setRetired(CatalogCommand.newBuilder().setReadmitMachine(name), name, false);
  }

  /** Registers another address for a machine. Its old host then serves no longer. */
  public void moveMachine(BankMachine to) {
    set(
        CatalogCommand.newBuilder().setMoveMachine(to),
        "the machines",
        head ->
            head.getLayout().getMachinesList().stream()
                .anyMatch(
                    known ->
                        known.getName().equals(to.getName())
                            && known.getAddress().equals(to.getAddress())),
        head -> head.getLayout().getEpoch());
  }

  public BankHealth health() {
    return peers.askCatalog(BankCalls.HEALTH, BankCalls.VOID);
  }

  /** Waits until every partition is complete on all its holders. */
  public BankHealth awaitCopies(Duration limit) {
    long start = scheduler.nanos();
    BankHealth health = health();
    for (; health.getPartitionsShort() > 0; health = health()) {
      if (scheduler.nanos() - start > limit.toNanos()) {
        throw new Unavailable(
            health.getPartitionsShort() + " partitions still lack a copy. The copying goes on.");
      }
      scheduler.sleep(Duration.ofMillis(500));
    }
    return health;
  }

  /** Waits until another machine votes in a retired member's place. False if none could. */
  public boolean awaitSuccessor(String retired, Duration limit) {
    long start = scheduler.nanos();
    for (; ; scheduler.sleep(Duration.ofMillis(500))) {
      List<MachineHealth> machines = health().getMachinesList();
      if (machines.stream().anyMatch(m -> m.getMember() && m.getName().equals(retired))) {
        if (machines.stream().noneMatch(Bank::canTakeOver)) {
          return false;
        }
      } else if (machines.stream().noneMatch(m -> m.getMember() && m.getUp() && !m.getVoting())) {
        return true;
      }
      if (scheduler.nanos() - start > limit.toNanos()) {
        throw new Unavailable(
            "No machine votes in the place of %s yet. The other members must be up."
                .formatted(retired));
      }
    }
  }

  /** Of the newest records. */
  public String etag() {
    return Etags.format(state().getSeen());
  }

  /** Newest first. */
  public List<LoadReceipt> loads(int limit) {
    var query = LoadsQuery.newBuilder().setLimit(limit).build();
    return peers.askCatalog(BankCalls.LOADS, query).getReceiptsList();
  }

  private <Q extends Message, R extends Message> List<R> onRunningMachines(
      CatalogUpdate state, Method<Q, R> method, Q request) {
    return state.getHead().getLayout().getMachinesList().stream()
        .filter(machine -> !state.getDownList().contains(machine.getName()))
        .map(machine -> scheduler.fork("upkeep", () -> onMachine(machine, method, request)))
        .toList()
        .stream()
        .map(scheduler::join)
        .toList();
  }

  private <Q extends Message, R extends Message> R onMachine(
      BankMachine machine, Method<Q, R> method, Q request) {
    try {
      return peers.call(machine.getAddress(), method, request, UPKEEP_TIMEOUT);
    } catch (Unavailable e) {
      throw new Unavailable("It failed on " + machine.getName() + ". " + e.getMessage(), e);
    }
  }

  private CatalogHead headWithWrites() {
    var query = CatalogQuery.newBuilder().setLatest(true).setWithWrites(true);
    return peers.askCatalog(BankCalls.QUERY, query.build()).getHead();
  }

  private CatalogUpdate state() {
    return peers.askCatalog(BankCalls.QUERY, CatalogQuery.newBuilder().setLatest(true).build());
  }

  private void setRetired(CatalogCommand.Builder setting, String name, boolean retired) {
    set(
        setting,
        "the machines",
        head ->
            head.getLayout().getMachinesList().stream()
                    .filter(machine -> machine.getName().equals(name))
                    .anyMatch(machine -> machine.getState() == BankMachine.State.RETIRED)
                == retired,
        head -> head.getLayout().getEpoch());
  }

  /**
   * Each attempt names the settings that it changes, so a copy that comes late is ignored.
   *
   * @param holds whether things are as the setting would leave them
   * @param version differs after every change of the subject
   */
  private void set(
      CatalogCommand.Builder setting,
      String subject,
      Predicate<CatalogHead> holds,
      Function<CatalogHead, Object> version) {
    CatalogHead first = state().getHead();
    for (CatalogHead head = first;
        command(setting.setIfSettings(head.getSettingsVersion())).getOvertaken(); ) {
      head = state().getHead();
      // An attempt whose answer was lost may have been applied, and corrected since.
      if (!holds.test(head) && !version.apply(head).equals(version.apply(first))) {
        throw new Unavailable(
            "Another change of %s came meanwhile, and stands. Repeat yours if it is still wanted."
                .formatted(subject));
      }
    }
  }

  private CatalogResult command(CatalogCommand.Builder command) {
    return peers.askCatalog(BankCalls.COMMAND, command.build()).getResult();
  }
}
