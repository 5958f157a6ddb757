package io.tidewater.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug, which docs/reference/known-issues.md describes. The test runs. It counts as skipped while it
 * fails for the stated reason, and as failed if it fails for another or passes.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** What is wrong. */
    String value();

    /** A part of the message of the failure, or of one of its causes. */
    String failsWith();

    /** Whether the bug shows only now and then, so that the test may pass too. */
    boolean intermittent() default false;
}
