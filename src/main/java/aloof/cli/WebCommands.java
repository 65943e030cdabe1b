package aloof.cli;

import java.util.List;

final class WebCommands {
  static final List<Class<?>> ALL = List.of();

  private WebCommands() {}
}
