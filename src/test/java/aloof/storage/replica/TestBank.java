package aloof.storage.replica;

import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogQuery;
import aloof.proto.LoadReceipt;
import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import aloof.proto.SchemaChange;
import aloof.proto.SchemaVersion;
import aloof.rpc.Caller;
import aloof.rpc.Role;
import aloof.sim.SimProcess;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.load.BankClient;
import aloof.storage.piece.Piece;
import aloof.storage.piece.PieceName;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A simulated bank of one node with small integer ids, for the tests of loaders. */
public final class TestBank {
  private final SimBank bank;
  private final String node;
  private final BankCaller caller;

  public TestBank(Schema schema) {
    bank = new SimBank(1, 1, schema);
    node = bank.name(0);
    SimProcess process = bank.sim.process("onlooker");
    var port = bank.network.attach(process, "onlooker", new Caller(Role.CLIENT, bank.name, "test"));
    caller = new BankCaller(() -> List.of(node), port, process);
  }

  public BankClient client() {
    return bank.client;
  }

  public void store(int id, double... values) {
    bank.load(Map.of(bank.id(id), SimBank.Row.of(values)));
  }

  /** With the receipt that release 0.5.0 would have left. */
  public void storeAsEarlierRelease(int id, double... values) {
    bank.steps.withhold = CatalogCommand::hasCommit;
    assertThrows(Unavailable.class, () -> store(id, values));
    bank.steps.withhold = _ -> false;
    CatalogCommand.Builder old = bank.steps.withheld.getFirst().toBuilder();
    old.getCommitBuilder().clearIfLife().getReceiptBuilder().setPieceFormat(2);
    bank.steps.withheld.addFirst(old.build());
    bank.deliverLate();
  }

  public void beforeNextCommit(Runnable event) {
    bank.steps.beforeNext(CatalogCommand::hasCommit, event);
  }

  public void delete(Integer... ids) {
    bank.delete(Stream.of(ids).map(bank::id).toList());
  }

  public void putInForce(int version, Schema schema) {
    var inForce = SchemaVersion.newBuilder().setVersion(version).setSchema(schema.toMessage());
    var follow = SchemaChange.Follow.newBuilder().setInForce(inForce).setSettled(version);
    bank.bank().change(SchemaChange.newBuilder().setFollow(follow));
  }

  /** Has the bank agree to this as the schema's second version. */
  public void announce(Schema next) {
    var first = SchemaVersion.newBuilder().setVersion(1).setSchema(bank.schema.toMessage());
    var follow = SchemaChange.Follow.newBuilder().setInForce(first).setSettled(1);
    bank.bank().change(SchemaChange.newBuilder().setFollow(follow));
    var second = SchemaVersion.newBuilder().setVersion(2).setSchema(next.toMessage());
    var agree = SchemaChange.Agree.newBuilder().setVersion(second);
    bank.bank().change(SchemaChange.newBuilder().setAgree(agree));
  }

  public void endUndoAndCompact() {
    bank.endUndoAndCompact();
  }

  /** The node's files of stamps, by name. */
  public Map<String, ByteString> stampFiles() {
    Map<String, ByteString> files = bank.disks.get(node).image();
    return listedPieces()
        .filter(PieceRef::getStamps)
        .map(ref -> PieceName.of(ref).file())
        .collect(Collectors.toMap(name -> name, files::get));
  }

  /** Cuts the power, and starts the node with these files in place of those of their names. */
  public void restartWith(Map<String, ByteString> files) {
    bank.cutPower(node);
    Map<String, ByteString> image = bank.disks.get(node).image();
    image.putAll(files);
    bank.disks.get(node).restore(image);
    bank.start(node);
  }

  public boolean hasOnDisk(byte[] bytes) {
    return bank.disks.get(node).image().values().stream()
        .anyMatch(file -> Bytes.indexOf(file.toByteArray(), bytes) >= 0);
  }

  public Map<Integer, List<Double>> records() {
    Map<Integer, List<Double>> records = new TreeMap<>();
    bank.read(node, bank.pin()).forEach((id, values) -> records.put((int) id.asLong(), values));
    return records;
  }

  /** The rising ids that a versioned load has just stored or deleted. */
  public List<Integer> idsOf(LoadReceipt load) {
    var files = bank.disks.get(node).image();
    return listedPieces()
        .filter(ref -> ref.getPosition() == load.getPosition() && !ref.getStamps())
        .map(
            ref -> PieceFile.newBuilder().setRef(ref).setBytes(files.get(PieceName.of(ref).file())))
        .map(file -> Piece.of(file.build()))
        .flatMap(piece -> IntStream.range(0, piece.count()).mapToObj(piece::id))
        .map(id -> (int) id.asLong())
        .sorted()
        .toList();
  }

  private Stream<PieceRef> listedPieces() {
    var query = CatalogQuery.newBuilder().setLatest(true);
    IntStream.range(0, 4).forEach(partition -> query.addKnownBuilder().setPartition(partition));
    return caller.askCatalog(BankCalls.QUERY, query.build()).getPartitionsList().stream()
        .flatMap(partition -> partition.getPiecesList().stream());
  }
}
