package aloof.cli.common;

/** What a command exits with when it doesn't succeed. */
public final class ExitCodes {
  public static final int FAILED = 1;
  public static final int BAD_INPUT = 2;
  public static final int INCOMPLETE = 3;

  private ExitCodes() {}
}
