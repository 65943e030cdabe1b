package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.proto.RunRecord;

/**
 * The runs that the ledger has stamped with one night, whatever they drew on, and however long ago.
 *
 * @param firstRun spares a look into the history's archive for each older run
 */
record Night(History history, long number, long firstRun) {
  /** Has no runs. */
  static Night none(History history) {
    return new Night(history, 0, Long.MAX_VALUE);
  }

  static Night of(RunRecord run, History history) {
    long number = run.getNight();
    return number == 0 ? none(history) : new Night(history, number, history.firstRunOf(number));
  }

  boolean has(long run) {
    return run >= firstRun && history.run(run).filter(it -> it.getNight() == number).isPresent();
  }
}
