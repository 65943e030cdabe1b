package aloof.cli;

import java.util.List;

final class StoreCommands {
  static final List<Class<?>> ALL = List.of();

  private StoreCommands() {}
}
