package aloof.cli;

import aloof.ingest.SchemaDraft;
import aloof.ingest.SchemaFile;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "schema",
    description = "Prints a draft schema, with suggested scales, for a sample file.")
final class SchemaCommand implements Runnable {
  @Parameters(paramLabel = "FILE", description = "Parquet or CSV.")
  Path sample = Path.of("");

  @Mixin ReadFlags read = new ReadFlags();
  @Mixin ReadFlags.Contents contents = new ReadFlags.Contents();

  @Override
  public void run() {
    System.out.print(
        SchemaFile.format(SchemaDraft.of(sample, read.options(contents), System.err::println)));
  }
}
