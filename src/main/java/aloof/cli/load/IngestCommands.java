package aloof.cli.load;

import java.util.List;

public final class IngestCommands {
  public static final List<Class<?>> ALL =
      List.of(IngestCommand.class, DeleteCommand.class, SchemaCommand.class, GenerateCommand.class);

  private IngestCommands() {}
}
