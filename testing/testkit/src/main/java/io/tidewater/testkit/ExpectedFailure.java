package io.tidewater.testkit;

import java.lang.reflect.Method;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Judges a test that is marked as a {@link KnownBug}. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        judge(test, call.getExecutable().getAnnotation(KnownBug.class));
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        judge(test, call.getExecutable().getAnnotation(KnownBug.class));
    }

    private static void judge(Invocation<@Nullable Void> test, KnownBug bug) throws Throwable {
        try {
            test.proceed();
        } catch (Throwable failure) {
            boolean expected = Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                    .anyMatch(cause -> cause.toString().contains(bug.failsWith()));
            throw expected ? new TestAbortedException("Known bug: " + bug.value(), failure) : failure;
        }
        if (!bug.intermittent()) {
            throw new AssertionError(
                    "This known bug no longer shows, so remove its mark and its line in the known issues: "
                            + bug.value());
        }
    }
}
