package aloof.cli.privacy;

import aloof.gateway.TrafficRecord;
import aloof.model.Refusal;
import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "traffic", description = "Prints a gateway's record of cross-site messages.")
public final class TrafficCommand implements Runnable {
  @Parameters(paramLabel = "FILE", description = "The file that the gateway's config names.")
  Path file = Path.of("");

  @Override
  public void run() {
    try {
      TrafficRecord.forEach(
          file,
          crossing ->
              System.out.println(
                  Instant.ofEpochMilli(crossing.getAt())
                      + " "
                      + TextFormat.printer()
                          .emittingSingleLine(true)
                          .usingShortRepeatedPrimitives(true)
                          .printToString(crossing.toBuilder().clearAt())));
    } catch (IOException e) {
      throw new Refusal("Can't read " + file + " as a traffic record: " + e.getMessage());
    }
  }
}
