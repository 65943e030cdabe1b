package aloof.rpc;

import com.google.protobuf.Message;
import java.util.function.BiFunction;

/** Where a process receives calls. */
public interface Endpoint {
  /** Each call runs on a task of its own and may block. Callers are already authorized. */
  <Q extends Message, R extends Message> void serve(
      Method<Q, R> method, BiFunction<Caller, Q, R> handler);
}
