package aloof.synthetic;

import aloof.model.Refusal;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Part {@code index}, counting from 0, of {@code parts} equal parts of a generated bank. Nights
 * count from 1.
 */
public record Slice(Generator data, int bank, int index, int parts) {
  private static final int SPAN_ROWS = 8192;

  /** The bank's rows in [from, to), made on demand. */
  public record Span(Generator data, int bank, long from, long to) {
    public long rows() {
      return to - from;
    }

    public long[] ids() {
      return eachRow(row -> data.id(bank, row));
    }

    /** In milliseconds since 1970. */
    public long[] times() {
      return eachRow(row -> data.millis(bank, row));
    }

    public float[] values() {
      float[] values = new float[Math.toIntExact(rows() * data.schema().size())];
      data.fill(bank, from, (int) rows(), values);
      return values;
    }

    /** Spans that are small enough to make at once. */
    public Stream<Span> split() {
      return split(SPAN_ROWS);
    }

    public Stream<Span> split(int rows) {
      return LongStream.iterate(from, at -> at < to, at -> at + rows)
          .mapToObj(at -> new Span(data, bank, at, Math.min(to, at + rows)));
    }

    private long[] eachRow(LongUnaryOperator value) {
      return LongStream.range(from, to).map(value).toArray();
    }
  }

  public Slice {
    if (index < 0 || index >= parts) {
      throw new Refusal("A slice is I/M, with I from 1 to M.");
    }
  }

  public static Slice whole(Generator data, int bank) {
    return new Slice(data, bank, 0, 1);
  }

  boolean isPart() {
    return parts > 1;
  }

  public String name() {
    return Generator.bankName(bank) + (isPart() ? "." + (index + 1) + "-of-" + parts : "");
  }

  /** The slice's share of what the bank holds on that night. */
  public Span holdings(int night) {
    return share(data.firstRow(bank, night), endRow(night));
  }

  /** Its share of the rows that are new on that night. On the first, all are. */
  public Span arrivals(int night) {
    return share(night == 1 ? 0 : endRow(night - 1), endRow(night));
  }

  /** Its share of the rows that the bank held until that night. */
  public Span deletions(int night) {
    return share(night == 1 ? 0 : data.firstRow(bank, night - 1), data.firstRow(bank, night));
  }

  public LongStream plantedIds(int night) {
    Span held = holdings(night);
    return LongStream.of(data.plantedIds(bank, night))
        .filter(id -> id >= data.id(bank, held.from()) && id < data.id(bank, held.to()));
  }

  private long endRow(int night) {
    return data.endRow(bank, night);
  }

  private Span share(long from, long to) {
    return new Span(data, bank, from + start(to - from, index), from + start(to - from, index + 1));
  }

  private long start(long total, int part) {
    return total / parts * part + Math.min(part, total % parts);
  }
}
