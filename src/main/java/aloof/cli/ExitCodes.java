package aloof.cli;

/** What a command exits with when it doesn't succeed. */
final class ExitCodes {
  static final int FAILED = 1;
  static final int BAD_INPUT = 2;
  static final int INCOMPLETE = 3;

  private ExitCodes() {}
}
