package aloof.testing;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a test of a known issue in docs/limits.md. It asserts the right behavior, and is expected
 * to fail an assertion. Once the bug is fixed the mark fails the build, so it can't outlive it.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.ExpectFailure.class)
public @interface KnownBug {
  /** The bug's file in journal/bugs, without its ending. */
  String value();

  final class ExpectFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
      assertThrows(AssertionError.class, test::proceed, "The known bug didn't show. Is it fixed?");
    }
  }
}
