package aloof.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.BacktestReply;
import aloof.proto.CatalogUpdate;
import aloof.proto.ProcessConfig;
import aloof.rpc.CopyId;
import aloof.rpc.Credentials;
import aloof.rpc.TlsEndpoint;
import aloof.rpc.Traffic;
import aloof.server.process.Configs;
import aloof.server.process.ProcessFiles;
import aloof.storage.catalog.BankCalls;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import com.google.common.net.HostAndPort;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No data of a test's size exhausts a backtest's candidates, so a stand-in gateway says so. */
class BacktestOutOfReachTest {
  private static final String BANK = "bank-01";
  private static final String NODE = "bank-01-node-01";
  private static final String FORECAST =
      "About 96% of the records of bank-01 still look as isolated as the list's last, and its room for 102,000 candidates can't settle them. ";

  @Test
  void itExitsWith3AndAdvisesNoCap(@TempDir Path dir) {
    String reason =
        Backtest.outOfReach(
            FORECAST
                + "The scores have no long tail: use features that set records apart, a smaller top or a higher cap.");
    try (TestCluster cluster = TestCluster.start(dir, 1, 1);
        TlsEndpoint gateway = replaceGateway(cluster)) {
      gateway.serve(
          BacktestClient.BACKTEST,
          (_, _) -> BacktestReply.newBuilder().setDone(true).setOutOfReach(reason).build());
      var catalog = CatalogUpdate.newBuilder();
      catalog.getHeadBuilder().setSchema(cluster.folder().schema().toMessage());
      gateway.serve(BankCalls.QUERY, (_, _) -> catalog.build());
      gateway.start();

      Result text = cluster.run("backtest", "--bank", BANK).exits(3);
      assertEquals("", text.out());
      assertTrue(text.err().contains("a smaller --top"), text.err());
      assertFalse(text.err().contains("cap"), text.err());
      var json = cluster.run("backtest", "--bank", BANK, "--json").exits(3).json();
      assertEquals("incomplete", json.get("status").asString());
      assertEquals(reason, json.get("reason").asString());
    }
  }

  @Test
  void adviceOnAScaleIsKept() {
    String advice = "The feature 'f0' rules the distance: a scale of about 1e9 would mend that.";
    assertTrue(Backtest.outOfReach(FORECAST + advice).endsWith(". " + advice));
  }

  private static TlsEndpoint replaceGateway(TestCluster cluster) {
    cluster.kill(NODE);
    Path file = cluster.local().layout().config(NODE);
    ProcessConfig config = Configs.read(file, ProcessConfig.getDefaultInstance());
    var files = new ProcessFiles(file, config);
    Credentials keys =
        Credentials.load(
            files.path(config.getCertificate()),
            files.path(config.getKey()),
            files.path(config.getAuthorities()),
            List.of());
    var address = HostAndPort.fromString(cluster.folder().followGateways(BANK).get().getFirst());
    return new TlsEndpoint(keys, CopyId.FIRST, address.getHost(), address.getPort(), new Traffic());
  }
}
