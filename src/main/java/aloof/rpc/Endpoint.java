package aloof.rpc;

import com.google.protobuf.Message;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/** Where a process receives calls. */
public interface Endpoint {
  /** Each call runs on a task of its own and may block. Callers are already authorized. */
  <Q extends Message, R extends Message> void serve(
      Method<Q, R> method, BiFunction<Caller, Q, R> handler);

  /** This endpoint, with a check before each call that may throw. */
  default Endpoint checking(BiConsumer<Caller, Method<?, ?>> before) {
    return checking(before, (_, _) -> {});
  }

  /** The same with another once the handler has its reply. */
  default Endpoint checking(
      BiConsumer<Caller, Method<?, ?>> before, BiConsumer<Caller, Method<?, ?>> after) {
    Endpoint open = this;
    return new Endpoint() {
      @Override
      public <Q extends Message, R extends Message> void serve(
          Method<Q, R> method, BiFunction<Caller, Q, R> handler) {
        open.serve(
            method,
            (caller, request) -> {
              before.accept(caller, method);
              R reply = handler.apply(caller, request);
              after.accept(caller, method);
              return reply;
            });
      }
    };
  }
}
