package aloof.cli.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.Misfits;
import aloof.proto.SchemaReport;
import aloof.proto.SchemaVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

class SchemaClientTest {
  private static String awaited(SchemaReport.Builder report) {
    SchemaVersion newest = SchemaClient.withOwnWord("east", report.build()).getLast();
    return newest.getToAgreeList() + " " + newest.getToLoadList();
  }

  @Test
  void aBankThatHasAgreedIsNotYetToAgree() {
    var report =
        SchemaReport.newBuilder()
            .addVersions(SchemaVersion.newBuilder().addAllToAgree(List.of("east", "west")));
    assertEquals("[east, west] []", awaited(report));
    assertEquals("[west] []", awaited(report.setAgreedBy("ann")));
    assertEquals("[west] [east]", awaited(report.setMisfits(Misfits.newBuilder().setLacking(1))));
  }
}
