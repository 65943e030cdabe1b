package aloof.ledger;

import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.PackedList;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Reading and packing what the ledger, the gateways and the API keep in their logs. */
public final class Stored {
  /** The version of those commands and saved states. */
  public static final int FORMAT = 1;

  private Stored() {}

  public static <M> M parse(Parser<M> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("A stored message is damaged.", e);
    }
  }

  public static void checkFormat(int format) {
    if (format != FORMAT) {
      throw new IllegalStateException("Expected stored format " + FORMAT + ", found " + format);
    }
  }

  public static PackedList pack(Collection<Entry> list) {
    PackedList.Builder packed = PackedList.newBuilder();
    Map<String, Integer> banks = new LinkedHashMap<>();
    for (Entry entry : list) {
      banks.putIfAbsent(entry.bank(), banks.size());
      packed.addBanks(banks.get(entry.bank())).addIds(entry.id().bytes()).addScores(entry.score());
    }
    return packed.addAllBankNames(banks.keySet()).build();
  }

  public static List<Entry> unpack(PackedList list) {
    return IntStream.range(0, list.getIdsCount())
        .mapToObj(
            i ->
                new Entry(
                    list.getBankNames(list.getBanks(i)),
                    new RecordId(list.getIds(i)),
                    list.getScores(i)))
        .toList();
  }
}
