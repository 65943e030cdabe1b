package aloof.sim;

import static java.lang.invoke.MethodType.methodType;

import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/**
 * Blocking code that can be set aside and resumed on one thread: the JDK's continuation, which
 * underlies virtual threads. Dropping one is a true crash, since none of its finally blocks run. It
 * needs {@code --add-opens=java.base/jdk.internal.vm=ALL-UNNAMED}.
 */
final class Coroutine {
  private static final MethodHandle CREATE;
  private static final MethodHandle RUN;
  private static final MethodHandle YIELD;

  static {
    try {
      var lookup = MethodHandles.lookup();
      Class<?> type = Class.forName("jdk.internal.vm.Continuation");
      Class<?> scopeType = Class.forName("jdk.internal.vm.ContinuationScope");
      Object scope = scopeType.getConstructor(String.class).newInstance("simulation");
      CREATE =
          lookup
              .findConstructor(type, methodType(void.class, scopeType, Runnable.class))
              .bindTo(scope)
              .asType(methodType(Object.class, Runnable.class));
      RUN =
          lookup
              .findVirtual(type, "run", methodType(void.class))
              .asType(methodType(void.class, Object.class));
      YIELD =
          lookup
              .findStatic(type, "yield", methodType(boolean.class, scopeType))
              .bindTo(scope)
              .asType(methodType(void.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Run with --add-opens=java.base/jdk.internal.vm=ALL-UNNAMED", e);
    }
  }

  private final Object continuation;

  Coroutine(Runnable body) {
    try {
      continuation = (Object) CREATE.invokeExact(body);
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  /** Runs the body until it suspends or ends. */
  void resume() {
    try {
      RUN.invokeExact(continuation);
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  /** Called by the body, to return from {@link #resume}. */
  static void suspend() {
    try {
      YIELD.invokeExact();
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  private static RuntimeException unchecked(Throwable e) {
    Throwables.throwIfUnchecked(e);
    return new IllegalStateException(e);
  }
}
