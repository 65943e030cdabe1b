package aloof.storage.replica;

import aloof.model.Rows;
import aloof.model.Schema;
import aloof.proto.BankVoid;
import aloof.proto.PieceFile;
import aloof.proto.PieceFiles;
import aloof.rpc.Endpoint;
import aloof.rpc.Network;
import aloof.storage.catalog.BankCalls;
import aloof.storage.piece.Bundle;
import aloof.storage.piece.IdKeys;
import aloof.storage.piece.Packing;
import aloof.storage.piece.Piece;
import aloof.storage.piece.PieceBuilder;
import aloof.storage.piece.PieceStore;
import aloof.storage.piece.StoredKeys;
import aloof.task.Scheduler;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Has the JVM compile what a node does to a day's rows, which would otherwise take a quarter of its
 * first night's load. The node sends itself a bundle of its own values, and keeps nothing of it.
 */
public record LoadWarmUp(String address, Network network, Scheduler scheduler) {
  // What is done once for each slice is optimized after 5,000 of them.
  private static final int SLICES = 48;
  private static final int ROUNDS = 120;

  private static final int FEWEST_ROWS = 40;
  private static final int MOST_ROWS = 400;

  public static void serve(Endpoint endpoint) {
    endpoint.serve(BankCalls.REHEARSE, (_, bundles) -> take(bundles));
  }

  private static BankVoid take(PieceFiles bundles) {
    for (PieceFile bundle : bundles.getFilesList()) {
      List<PieceFile> packed = Bundle.slices(bundle);
      // A small bank's day comes as pieces.
      PieceStore.verify(packed.getFirst().getRef(), Packing.unpack(packed.getFirst()).getBytes());
      List<Piece> slices = packed.stream().map(Piece::of).toList();
      List<Piece> stored = slices.subList(slices.size() / 2, slices.size());
      var keys = new StoredKeys();
      for (Piece slice : slices) {
        var _ = keys.sharing(List.of(slice), stored);
      }
    }
    return BankCalls.VOID;
  }

  public void run(Rows sample, int features, BooleanSupplier inTheWay) {
    var slices =
        IntStream.range(0, SLICES).mapToObj(slice -> slice(sample, features, slice)).toList();
    PieceFiles request = PieceFiles.newBuilder().addFiles(Bundle.pack(slices, 0)).build();
    for (int round = 0; round < ROUNDS && !inTheWay.getAsBoolean(); round++) {
      scheduler.join(
          network.call(address, BankCalls.REHEARSE, request, BankCalls.TRANSFER_TIMEOUT));
    }
  }

  private static PieceFile slice(Rows sample, int features, int partition) {
    var rows = new PieceBuilder(Schema.numbered(features, false), false);
    double[] values = new double[features];
    float[] narrow = new float[values.length];
    int first = partition * MOST_ROWS;
    int count = partition % 4 == 0 ? MOST_ROWS : FEWEST_ROWS;
    for (int row = first; row < first + count; row++) {
      sample.read(row % sample.count(), 1, values);
      for (int f = 0; f < values.length; f++) {
        narrow[f] = (float) values[f];
      }
      rows.addId(IdKeys.mix(row), null, row);
      rows.addValues(narrow, 0);
    }
    return Packing.pack(rows.encode(partition, 0, 0));
  }
}
