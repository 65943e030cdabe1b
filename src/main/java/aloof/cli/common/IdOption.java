package aloof.cli.common;

import picocli.CommandLine.Option;

/** The {@code --id} of one record, which commands share as a mixin. */
public final class IdOption {
  @Option(
      names = "--id",
      parameterConsumer = VerbatimWord.class,
      required = true,
      paramLabel = "ID",
      description = "The record's id.")
  private String id = "";

  public String text() {
    return id;
  }
}
