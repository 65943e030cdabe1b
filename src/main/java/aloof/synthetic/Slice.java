package aloof.synthetic;

import static aloof.synthetic.Generator.FEATURES;

import aloof.model.Refusal;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Part {@code index}, counting from 0, of {@code parts} equal parts of a generated bank. */
public record Slice(Generator data, int bank, int index, int parts) {
  private static final int SPAN_ROWS = 8192;

  /** Some of the bank's rows, made on demand. */
  public record Span(Generator data, int bank, long[] rows) {
    public long[] ids() {
      return LongStream.of(rows).map(row -> data.id(bank, row)).toArray();
    }

    public float[] values() {
      float[] values = new float[rows.length * FEATURES];
      data.fill(bank, rows, values);
      return values;
    }
  }

  public Slice {
    if (index < 0 || index >= parts) {
      throw new Refusal("A slice is I/M, with I from 1 to M.");
    }
  }

  /** The slice's records on the first night. */
  public long count() {
    return start(data.count(bank), index + 1) - start(data.count(bank), index);
  }

  /** How many records this slice adds on the next night, and how many it deletes. */
  public long turnover() {
    return start(data.turnover(bank), index + 1) - start(data.turnover(bank), index);
  }

  boolean isPart() {
    return parts > 1;
  }

  String name() {
    return Generator.bankName(bank) + (isPart() ? "." + (index + 1) + "-of-" + parts : "");
  }

  /** The slice's share of what the bank holds on that night. */
  public Stream<Span> holdings(boolean nextNight) {
    return spans(data.count(bank), place -> nextNight ? data.nextNightRow(bank, place) : place);
  }

  public Stream<Span> arrivals() {
    return spans(data.turnover(bank), place -> data.count(bank) + place);
  }

  public Stream<Span> deletions() {
    return spans(data.turnover(bank), Generator::deletedRow);
  }

  public LongStream plantedIds(boolean nextNight) {
    long from = start(data.count(bank), index);
    long to = start(data.count(bank), index + 1);
    long first = data.id(bank, nextNight ? data.nextNightRow(bank, from) : from);
    long end = data.id(bank, nextNight ? data.nextNightRow(bank, to) : to);
    return LongStream.of(data.plantedIds(bank, nextNight)).filter(id -> id >= first && id < end);
  }

  private Stream<Span> spans(long total, LongUnaryOperator row) {
    long end = start(total, index + 1);
    return LongStream.iterate(start(total, index), from -> from < end, from -> from + SPAN_ROWS)
        .mapToObj(from -> LongStream.range(from, Math.min(end, from + SPAN_ROWS)).map(row))
        .map(rows -> new Span(data, bank, rows.toArray()));
  }

  private long start(long total, int part) {
    return total / parts * part + Math.min(part, total % parts);
  }
}
