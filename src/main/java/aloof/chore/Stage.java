package aloof.chore;

/** Where a node stands in a {@link Night}. */
public enum Stage {
  /** Nobody waits for lists. */
  REST,
  /** It serves a night's loads. */
  LOADING,
  /** The loads pause, or have ended and the run waits for other banks' loads. */
  AWAITING_RUN,
  /** It works for a run. */
  SOLVING,
  /** A run waits for other machines. */
  PAUSED;

  public boolean isNight() {
    return this != REST;
  }

  /** Whether other work would take the core from the night's. */
  public boolean isBusy() {
    return this == LOADING || this == SOLVING;
  }

  public boolean inRun() {
    return this == SOLVING || this == PAUSED;
  }
}
