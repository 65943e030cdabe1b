package aloof.sim;

import aloof.sim.Variant.Edit;
import java.io.IOException;
import java.util.stream.Stream;

/** A {@link Sweep} under {@code -Daloof.waves=false}: {@code InRounds FIRST COUNT THREADS}. */
public final class InRounds {
  static final Variant VARIANT =
      new Variant("in rounds", new Edit("solve/consortium/RunGroup.java", "\"true\"", "\"false\""));

  private InRounds() {}

  /** For edits to the code that only such runs reach. */
  static Variant with(String name, Edit... edits) {
    return new Variant(name, Stream.concat(VARIANT.edits().stream(), Stream.of(edits)).toList());
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    System.exit(VARIANT.sweep(args).inheritIO().start().waitFor());
  }
}
