package aloof.cli;

import java.util.List;

final class IngestCommands {
  static final List<Class<?>> ALL = List.of();

  private IngestCommands() {}
}
