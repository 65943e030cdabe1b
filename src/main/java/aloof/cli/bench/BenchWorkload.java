package aloof.cli.bench;

import aloof.cli.common.Text;
import aloof.model.Schema;
import aloof.synthetic.GeneratedFiles;
import aloof.synthetic.Generator;
import aloof.synthetic.Slice;
import aloof.synthetic.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A benchmark's records, generated. Only these have more than one night. */
record BenchWorkload(Workload workload, long seed, Generator data) implements BenchData {
  @Override
  public Schema schema() {
    return data.schema();
  }

  @Override
  public List<String> heading(String cluster) {
    String title =
        Text.format("%s: %,d records, %s, seed %d", workload, data.records(), cluster, seed);
    return Stream.concat(Stream.of(title), data.summary().stream()).toList();
  }

  @Override
  public List<?> deliver(int bank, Path scratch) {
    // Each bank's file replaces the last, and the first bank's second night replaces that.
    return arrivals(bank, 1, scratch, Generator.bankName(0));
  }

  /** Writes a later night's arrivals, and returns the command that loads them. */
  List<?> load(int bank, int night, Path scratch) {
    return List.of("ingest", arrivals(bank, night, scratch, Generator.bankName(bank)));
  }

  private List<?> arrivals(int bank, int night, Path scratch, String name) {
    Slice.Span rows = Slice.whole(data, bank).arrivals(night);
    return List.of(
        "--time-column", "time", GeneratedFiles.write(rows, true, scratch, name, _ -> {}));
  }

  /** Writes the ids that go on that night, and returns the command that deletes them. */
  List<?> deletion(int bank, int night, Path scratch) throws IOException {
    Stream<String> ids =
        LongStream.of(Slice.whole(data, bank).deletions(night).ids()).mapToObj(Long::toString);
    Path file = scratch.resolve(Generator.bankName(bank) + ".csv");
    return List.of("delete", Files.write(file, Stream.concat(Stream.of("id"), ids).toList()));
  }

  List<?> expiry(int night) {
    return List.of("expire", "--before", data.timeline().start(night));
  }

  /** A run's options for the day's list. */
  List<?> newestDay(int night) {
    return List.of(
        "--since", data.timeline().end(night - 1), "--until", data.timeline().end(night));
  }

  /** The same as one of several questions. */
  String dayQuestion(int night, int perBank) {
    return "day:since=%s,until=%s%s"
        .formatted(
            data.timeline().end(night - 1),
            data.timeline().end(night),
            perBank == 0 ? "" : ",per-bank=" + perBank);
  }

  @Override
  public List<String> planted(int night) {
    List<String> lines = new ArrayList<>(BenchData.super.planted(night));
    for (int bank = 0; bank < data.banks(); bank++) {
      for (long id : data.plantedIds(bank, night)) {
        lines.add(Generator.bankName(bank) + "," + id);
      }
    }
    return lines;
  }

  @Override
  public void keep(int night, Path folder) {
    GeneratedFiles.write(data.wholeBanks(), night, false, folder, _ -> {});
  }
}
