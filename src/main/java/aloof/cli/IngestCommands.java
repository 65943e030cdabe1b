package aloof.cli;

import java.util.List;

final class IngestCommands {
  static final List<Class<?>> ALL =
      List.of(IngestCommand.class, DeleteCommand.class, SchemaCommand.class, GenerateCommand.class);

  private IngestCommands() {}
}
