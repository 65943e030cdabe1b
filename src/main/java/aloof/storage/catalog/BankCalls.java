package aloof.storage.catalog;

import aloof.model.Unavailable;
import aloof.proto.BankHealth;
import aloof.proto.BankMachine;
import aloof.proto.BankVoid;
import aloof.proto.BundleSlices;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogReply;
import aloof.proto.CatalogUpdate;
import aloof.proto.Changes;
import aloof.proto.ChangesQuery;
import aloof.proto.CompactRequest;
import aloof.proto.DayCounts;
import aloof.proto.DaysQuery;
import aloof.proto.HeldPieces;
import aloof.proto.HoldRequest;
import aloof.proto.JudgeReply;
import aloof.proto.JudgeRequest;
import aloof.proto.LoadCheckReply;
import aloof.proto.LoadCheckRequest;
import aloof.proto.LoadNote;
import aloof.proto.LoadReceipts;
import aloof.proto.LoadsQuery;
import aloof.proto.MisfitQuery;
import aloof.proto.Misfits;
import aloof.proto.NodeHeartbeat;
import aloof.proto.NodeHeartbeatReply;
import aloof.proto.NodeReport;
import aloof.proto.NoteNames;
import aloof.proto.PieceFiles;
import aloof.proto.PieceRefs;
import aloof.proto.ProofReply;
import aloof.proto.ProofRequest;
import aloof.proto.PutReply;
import aloof.proto.PutRequest;
import aloof.proto.RecordHits;
import aloof.proto.RecordQueries;
import aloof.proto.RecordQuery;
import aloof.proto.RecordReplies;
import aloof.proto.RecordReply;
import aloof.proto.RecordSearch;
import aloof.proto.RoomReply;
import aloof.proto.RoomRequest;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.proto.SizesQuery;
import aloof.proto.SizesReply;
import aloof.proto.SliceCheckReplies;
import aloof.proto.SliceCheckRequest;
import aloof.proto.SliceChecks;
import aloof.proto.SliceQuery;
import aloof.proto.UndoReply;
import aloof.proto.UndoRequest;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.solve.protocol.BrokenInvariant;
import com.google.common.collect.Sets;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Every call made inside a bank for storage, and who may make it. */
public final class BankCalls {
  /** For calls that carry or verify pieces. */
  public static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(2);

  public static final BankVoid VOID = BankVoid.getDefaultInstance();

  private static final Set<Role> ALL = Set.of(Role.NODE, Role.GATEWAY, Role.CLIENT);
  private static final Set<Role> STAFF = Set.of(Role.GATEWAY, Role.CLIENT);
  private static final Set<Role> NODES = Set.of(Role.NODE, Role.GATEWAY);

  /** Enough to share a read of the log. Each may be building a reply of megabytes. */
  private static final int READS_AT_ONCE = 16;

  /** Each holds whole pieces or bundles in memory, and all of a bank may ask at one moment. */
  private static final int FILES_AT_ONCE = 8;

  private static final int PUTS_AT_ONCE = 64;

  // Served by the catalog's members. CatalogService says who may send which command.
  public static final Method<CatalogCommand, CatalogReply> COMMAND =
      method(
          "Command",
          CatalogCommand.getDefaultInstance(),
          CatalogReply.getDefaultInstance(),
          andBackup(ALL));
  public static final Method<CatalogQuery, CatalogUpdate> QUERY =
      method(
              "Query",
              CatalogQuery.getDefaultInstance(),
              CatalogUpdate.getDefaultInstance(),
              andBackup(ALL))
          .inLanes(query -> query.getLatest() ? 1 : 0)
          .atOnce(READS_AT_ONCE);

  /** Only the revision and the {@link Catalog#life}, as far as that member has got. */
  public static final Method<BankVoid, CatalogHead> REVISION =
      method("Revision", VOID, CatalogHead.getDefaultInstance(), STAFF);

  public static final Method<NodeHeartbeat, NodeHeartbeatReply> HEARTBEAT =
      method(
              "Heartbeat",
              NodeHeartbeat.getDefaultInstance(),
              NodeHeartbeatReply.getDefaultInstance(),
              NODES)
          .atOnce(READS_AT_ONCE);

  /** Names a machine that has not answered its neighbor. */
  public static final Method<BankMachine, BankVoid> DOUBT =
      method("Doubt", BankMachine.getDefaultInstance(), VOID, NODES).atOnce(READS_AT_ONCE);

  public static final Method<BankVoid, BankHealth> HEALTH =
      method("Health", VOID, BankHealth.getDefaultInstance(), ALL).atOnce(READS_AT_ONCE);
  public static final Method<LoadsQuery, LoadReceipts> LOADS =
      method("Loads", LoadsQuery.getDefaultInstance(), LoadReceipts.getDefaultInstance(), ALL)
          .atOnce(READS_AT_ONCE);
  public static final Method<ChangesQuery, Changes> CHANGES =
      method("Changes", ChangesQuery.getDefaultInstance(), Changes.getDefaultInstance(), ALL)
          .atOnce(READS_AT_ONCE);
  public static final Method<LoadNote, LoadNote> NOTE =
      method("Note", LoadNote.getDefaultInstance(), LoadNote.getDefaultInstance(), ALL)
          .atOnce(READS_AT_ONCE);

  /** Those that begin with the given note's name. */
  public static final Method<LoadNote, NoteNames> NOTE_NAMES =
      method("NoteNames", LoadNote.getDefaultInstance(), NoteNames.getDefaultInstance(), ALL)
          .atOnce(READS_AT_ONCE);

  public static final Method<HoldRequest, BankVoid> HOLD =
      method("Hold", HoldRequest.getDefaultInstance(), VOID, STAFF);

  // Served by every node.
  public static final Method<BankVoid, BankVoid> PING = method("Ping", VOID, VOID, andBackup(ALL));

  /** A loader's word that a night's files have come. */
  public static final Method<BankVoid, BankVoid> DELIVERED = method("Delivered", VOID, VOID, STAFF);

  public static final Method<RoomRequest, RoomReply> ROOM =
      method(
              "Room",
              RoomRequest.getDefaultInstance(),
              RoomReply.getDefaultInstance(),
              andBackup(ALL))
          .inLanes(room -> room.getRelayed() ? 1 : 0)
          .atOnce(READS_AT_ONCE);

  /** One with relays waits for those without, and one without a lease for those that hold room. */
  public static final Method<PutRequest, PutReply> PUT =
      method("Put", PutRequest.getDefaultInstance(), PutReply.getDefaultInstance(), andBackup(ALL))
          .inLanes(put -> (put.getRelaysCount() > 0 ? 2 : 0) + (put.getLease() == 0 ? 1 : 0))
          .atOnce(PUTS_AT_ONCE)
          .inPlace();

  public static final Method<PieceRefs, HeldPieces> HELD =
      method(
              "Held",
              PieceRefs.getDefaultInstance(),
              HeldPieces.getDefaultInstance(),
              andBackup(ALL))
          .atOnce(FILES_AT_ONCE);
  public static final Method<PieceRefs, PieceFiles> FETCH =
      method(
              "Fetch",
              PieceRefs.getDefaultInstance(),
              PieceFiles.getDefaultInstance(),
              andBackup(NODES))
          .atOnce(FILES_AT_ONCE);
  public static final Method<LoadCheckRequest, LoadCheckReply> CHECK =
      method(
          "Check", LoadCheckRequest.getDefaultInstance(), LoadCheckReply.getDefaultInstance(), ALL);
  public static final Method<SliceQuery, BundleSlices> SLICES =
      method("Slices", SliceQuery.getDefaultInstance(), BundleSlices.getDefaultInstance(), NODES)
          .atOnce(FILES_AT_ONCE);
  public static final Method<SliceChecks, SliceCheckReplies> CHECK_SLICES =
      method(
              "CheckSlices",
              SliceChecks.getDefaultInstance(),
              SliceCheckReplies.getDefaultInstance(),
              NODES)
          .inPlace();

  /** Has a relay make that call. An empty reply says that it couldn't. */
  public static final Method<SliceCheckRequest, SliceCheckReplies> PASS_SLICES =
      method("PassSlices", SliceCheckRequest.getDefaultInstance(), CHECK_SLICES.reply(), NODES)
          .inPlace();

  /** A node's call to itself, with a bundle that it only reads. */
  public static final Method<PieceFiles, BankVoid> REHEARSE =
      method("Rehearse", PieceFiles.getDefaultInstance(), VOID, NODES).atOnce(1).inPlace();

  public static final Method<JudgeRequest, JudgeReply> JUDGE =
      method("Judge", JudgeRequest.getDefaultInstance(), JudgeReply.getDefaultInstance(), STAFF);
  public static final Method<UndoRequest, UndoReply> UNDO =
      method("Undo", UndoRequest.getDefaultInstance(), UndoReply.getDefaultInstance(), STAFF);
  public static final Method<DaysQuery, DayCounts> DAYS =
      method("Days", DaysQuery.getDefaultInstance(), DayCounts.getDefaultInstance(), STAFF);
  public static final Method<MisfitQuery, Misfits> MISFITS =
      method("Misfits", MisfitQuery.getDefaultInstance(), Misfits.getDefaultInstance(), STAFF);
  public static final Method<SizesQuery, SizesReply> SIZES =
      method("Sizes", SizesQuery.getDefaultInstance(), SizesReply.getDefaultInstance(), STAFF);
  public static final Method<RecordQuery, RecordReply> FIND =
      method(
          "Find",
          RecordQuery.getDefaultInstance(),
          RecordReply.getDefaultInstance(),
          andBackup(STAFF));
  public static final Method<RecordQueries, RecordReplies> FIND_ALL =
      method(
          "FindAll",
          RecordQueries.getDefaultInstance(),
          RecordReplies.getDefaultInstance(),
          andBackup(STAFF));
  public static final Method<RecordSearch, RecordHits> SEARCH =
      method(
              "Search",
              RecordSearch.getDefaultInstance(),
              RecordHits.getDefaultInstance(),
              Set.of(Role.GATEWAY))
          .atOnce(2);
  public static final Method<CompactRequest, BankVoid> COMPACT =
      method("Compact", CompactRequest.getDefaultInstance(), VOID, ALL);
  public static final Method<BankVoid, NodeReport> SCRUB =
      method("Scrub", VOID, NodeReport.getDefaultInstance(), ALL);
  public static final Method<ShardRequest, ShardReply> SOLVE =
      method(
          "Solve",
          ShardRequest.getDefaultInstance(),
          ShardReply.getDefaultInstance(),
          Set.of(Role.GATEWAY, Role.NODE));

  /** The same steps, for a solver that shares no state with the runs'. */
  public static final Method<ShardRequest, ShardReply> BACKTEST =
      method("Backtest", SOLVE.request(), SOLVE.reply(), NODES);

  public static final Method<ProofRequest, ProofReply> PROOFS =
      method("Proofs", ProofRequest.getDefaultInstance(), ProofReply.getDefaultInstance(), NODES);

  private static final Duration SOLVE_TIMEOUT = Duration.ofHours(6);

  private BankCalls() {}

  /** Calls the solver on one of a bank's machines. */
  public static CompletableFuture<ShardReply> solve(
      Network network, Placement placement, String node, ShardRequest request) {
    return solve(network, placement, SOLVE, node, request);
  }

  /** The method is {@link #SOLVE} or {@link #BACKTEST}. */
  public static CompletableFuture<ShardReply> solve(
      Network network,
      Placement placement,
      Method<ShardRequest, ShardReply> method,
      String node,
      ShardRequest request) {
    return placement
        .machine(node)
        .map(
            machine ->
                network.call(
                    machine.getAddress(),
                    method,
                    BrokenInvariant.checkSize(request),
                    SOLVE_TIMEOUT))
        .orElseGet(
            () ->
                CompletableFuture.failedFuture(
                    new Unavailable("The machine " + node + " is unknown.")));
  }

  private static Set<Role> andBackup(Set<Role> roles) {
    return Sets.union(roles, Set.of(Role.BACKUP));
  }

  private static <Q extends Message, R extends Message> Method<Q, R> method(
      String name, Q request, R reply, Set<Role> callers) {
    return new Method<>("aloof.Bank/" + name, request, reply, callers);
  }
}
