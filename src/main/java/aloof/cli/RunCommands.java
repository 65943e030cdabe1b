package aloof.cli;

import java.util.List;

final class RunCommands {
  static final List<Class<?>> ALL = List.of();

  private RunCommands() {}
}
