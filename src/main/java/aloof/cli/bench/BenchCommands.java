package aloof.cli.bench;

import java.util.List;

public final class BenchCommands {
  public static final List<Class<?>> ALL = List.of(BenchCommand.class);

  private BenchCommands() {}
}
