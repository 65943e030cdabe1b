package aloof.cli.bench;

import aloof.cli.common.Text;
import aloof.cli.load.LoadProgress;
import aloof.ingest.Loader;
import aloof.ingest.Receipt;
import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.synthetic.GeneratedFiles;
import aloof.synthetic.Generator;
import aloof.synthetic.Slice;
import aloof.synthetic.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A benchmark's records, generated. Only these have more than one night. */
record BenchWorkload(Workload workload, long seed, Generator data) implements BenchData {
  @Override
  public Schema schema() {
    return Generator.SCHEMA;
  }

  @Override
  public List<String> heading(String cluster) {
    String title =
        Text.format("%s: %,d records, %s, seed %d", workload, data.records(), cluster, seed);
    return Stream.concat(Stream.of(title), data.summary().stream()).toList();
  }

  @Override
  public LoadProgress progress() {
    return LoadProgress.ofRows("Loading", data.records());
  }

  @Override
  public Receipt load(int bank, Loader loader) {
    return loader.add(Slice.whole(data, bank).holdings(1));
  }

  @Override
  public List<Entry> planted(int night) {
    List<Entry> planted = new ArrayList<>();
    for (int bank = 0; bank < data.banks(); bank++) {
      for (long id : data.plantedIds(bank, night)) {
        planted.add(new Entry(Generator.bankName(bank), RecordId.of(id), 0));
      }
    }
    return planted;
  }

  @Override
  public void keep(int night, Path folder) {
    GeneratedFiles.write(data.wholeBanks(), night, false, folder, _ -> {});
  }
}
