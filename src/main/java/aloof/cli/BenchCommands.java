package aloof.cli;

import java.util.List;

final class BenchCommands {
  static final List<Class<?>> ALL = List.of(BenchCommand.class);

  private BenchCommands() {}
}
