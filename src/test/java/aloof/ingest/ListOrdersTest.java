package aloof.ingest;

import static aloof.ingest.Scanned.assertRefused;
import static aloof.ingest.Scanned.options;
import static aloof.ingest.Scanned.schema;
import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.ingest.table.Listener;
import aloof.storage.replica.TestBank;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A change of the schema never gives the same list another meaning unasked. */
class ListOrdersTest {
  private final TestBank bank = new TestBank(schema(false, "x", "y", "z"));

  @TempDir Path dir;

  private long load(String list, String order, boolean dryRun) throws IOException {
    Path file = Files.writeString(dir.resolve("in.csv"), "id,v\n1,\"" + list + "\"\n");
    var read = options("listColumn", "v", "listOrder", order);
    return new Loader(bank.client(), LoadKeys.random(), Listener.SILENT)
        .files(new InputFiles(List.of(file)), new LoadOptions(read, false, dryRun, false, null))
        .accepted();
  }

  private long load(String list) throws IOException {
    return load(list, null, false);
  }

  @Test
  void afterANewOrderEverySourceMustNameIt() throws IOException {
    load("[1,2,3]");
    bank.putInForce(2, schema(false, "x", "z", "y"));
    assertRefused("--list-order x,z,y", () -> load("[1,2,3]"));
    assertRefused("--list-order x,z,y", () -> load("[1,2,3]", null, true));
    assertRefused("--list-order x,z,y", () -> load("[1,2,3]", "x,y,z", false));
    assertEquals(1, load("[1,3,2]", "X, z, y", false));
    assertRefused("--list-order x,z,y", () -> load("[1,2,3]"));
  }

  @Test
  void aListsLengthShowsAnAppendedOrDroppedFeatureButNotBoth() throws IOException {
    load("[1,2,3]");
    bank.putInForce(2, schema(false, "x", "y", "z", "w"));
    assertEquals(1, load("[1,2,3,4]"));
    bank.putInForce(3, schema(false, "x", "z", "w"));
    assertRefused("--list-order x,z,w", () -> load("[1,2,3]"));
    bank.putInForce(4, schema(false, "x", "z"));
    assertEquals(1, load("[1,3]"));
  }

  @Test
  void aBanksFirstListNeedsNoOption() throws IOException {
    bank.store(1, 1, 2, 3);
    bank.putInForce(2, schema(false, "x", "z", "y"));
    assertEquals(1, load("[1,3,2]"));
  }

  @Test
  void anyLoadOfAnEarlierReleaseMayHaveBeenAList() throws IOException {
    bank.storeAsEarlierRelease(1, 1, 2, 3);
    bank.putInForce(2, schema(false, "x", "z", "y"));
    assertRefused("--list-order x,z,y", () -> load("[1,2,3]"));
    assertEquals(1, load("[1,3,2]", "x,z,y", false));
  }
}
