package aloof.rpc;

/** Sockets that can stop for a while, so that peers treat their process as down. */
public interface Suspendable {
  /** Ends what peers are waiting for. Calls then fail at once, with this reason. */
  void suspend(String why);

  void resume();
}
