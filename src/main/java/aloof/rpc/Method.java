package aloof.rpc;

import com.google.protobuf.Message;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * A remote call: its name, the default instances of its messages, and the roles that may make it. A
 * bank's node also refuses every caller from outside its own bank.
 *
 * @param ownOnly the roles in which only the site's own folder may make it, and no given-out key
 */
public record Method<Q extends Message, R extends Message>(
    String name, Q request, R reply, Set<Role> callers, Set<Role> ownOnly, Handling<Q> handling) {
  static final int MOST_LANES = 4;

  /** One call from every machine of the largest bank. */
  private static final int USUALLY_AT_ONCE = 256;

  /** How a process shares itself among the calls. The methods that set each part explain it. */
  public record Handling<Q>(
      int atOnce, boolean mayNest, ToIntFunction<Q> lane, boolean raft, boolean inPlace) {}

  public Method(String name, Q request, R reply, Set<Role> callers, Set<Role> ownOnly) {
    this(
        name,
        request,
        reply,
        callers,
        ownOnly,
        new Handling<>(USUALLY_AT_ONCE, true, _ -> 0, false, false));
  }

  public Method(String name, Q request, R reply, Set<Role> callers) {
    this(name, request, reply, callers, Set.of());
  }

  /**
   * A process runs only so many of its handlers at once in each {@link Lane}, and other calls wait
   * as long as their callers do. So no handler may wait for a call in its own lane, on any machine.
   */
  public Method<Q, R> atOnce(int handlers) {
    return with(
        new Handling<>(handlers, false, handling.lane(), handling.raft(), handling.inPlace()));
  }

  /**
   * Sorts its calls into lanes 0 to 3, each with limits of its own. A handler may then wait for
   * calls in another lane, as long as the lanes form no circle.
   */
  public Method<Q, R> inLanes(ToIntFunction<Q> lane) {
    return with(
        new Handling<>(
            handling.atOnce(), handling.mayNest(), lane, handling.raft(), handling.inPlace()));
  }

  /** It travels on Raft's own connections and thread. */
  public Method<Q, R> forRaft() {
    return with(
        new Handling<>(
            handling.atOnce(), handling.mayNest(), handling.lane(), true, handling.inPlace()));
  }

  /**
   * Its request's fields of bytes point into the message, which saves a copy and half of the
   * garbage. The handler must copy any small one that it keeps, or that keeps the whole message.
   */
  public Method<Q, R> inPlace() {
    return with(
        new Handling<>(
            handling.atOnce(), handling.mayNest(), handling.lane(), handling.raft(), true));
  }

  private Method<Q, R> with(Handling<Q> changed) {
    return new Method<>(name, request, reply, callers, ownOnly, changed);
  }

  public boolean admits(Caller caller) {
    return callers.contains(caller.role())
        && !(ownOnly.contains(caller.role()) && caller.isGivenOut());
  }
}
