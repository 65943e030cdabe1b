package aloof.gateway.privacy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.RecordId;
import aloof.raft.BulkFiles;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What a disclosure log costs after {@code -Dnights} nights of 100,000 random ids that never
 * repeat, which is the most that the default cap allows. Raft's own writes are left out.
 */
class DisclosureBenchmark {
  @Test
  void nights(@TempDir Path dir) throws IOException {
    TestBank bank = new TestBank(dir.resolve("index"));
    bank.files = new Volumes(Files.createDirectory(dir.resolve("volumes")));
    bank.start(OptionalLong.empty());
    Random random = new Random(1);
    int nights = Integer.getInteger("nights", 100);
    for (int night = 1; night <= nights; night++) {
      bank.pass(Duration.ofDays(1));
      long run = bank.run("schedule");
      long[] ids = {};
      Stopwatch logging = Stopwatch.createUnstarted();
      for (int batch = 0; batch < 5; batch++) {
        ids = random.longs(20_000).toArray();
        logging.start();
        assertEquals(20_000, bank.record(run, ids));
        logging.stop();
      }
      Stopwatch asking = Stopwatch.createStarted();
      assertEquals(
          20_000,
          TestBank.ids(ids).stream().filter(id -> bank.privacy.limits().isFree(run, id)).count());
      asking.stop();
      Stopwatch indexing = Stopwatch.createStarted();
      assertEquals(100_000L * night, bank.privacy.distinctRecords());
      indexing.stop();
      bank.run("operator");
      bank.privacy.tidy();
      bank.commands.clear();
      if (Integer.bitCount(night) == 1 || night == nights) {
        Stopwatch finding = Stopwatch.createStarted();
        assertEquals(1, bank.privacy.search().find(RecordId.of(new Random(1).nextLong())).size());
        finding.stop();
        Stopwatch listing = Stopwatch.createStarted();
        assertEquals(100_000, bank.privacy.limits().ids(1).size());
        listing.stop();
        System.gc();
        System.out.printf(
            "night %d: log %s, 20,000 isFree %s, index %s, by id %s, by run %s, heap %d MB, volumes %d MB, index %d MB%n",
            night,
            logging,
            asking,
            indexing,
            finding,
            listing,
            (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20,
            megabytes(dir.resolve("volumes")),
            megabytes(bank.folder));
      }
    }
  }

  private static long megabytes(Path folder) {
    return Streams.stream(MoreFiles.fileTraverser().breadthFirst(folder))
            .mapToLong(file -> file.toFile().length())
            .sum()
        >> 20;
  }

  /** The archive only adds files and reads them. */
  private record Volumes(Path folder) implements BulkFiles {
    @Override
    public void put(String name, ByteString bytes) {
      try {
        Files.write(folder.resolve(name), bytes.toByteArray());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public Optional<ByteString> read(String name) {
      try {
        return Optional.of(ByteString.copyFrom(Files.readAllBytes(folder.resolve(name))));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void delete(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean contains(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<String> names(String prefix) {
      throw new UnsupportedOperationException();
    }
  }
}
