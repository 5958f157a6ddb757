package io.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.TestExecutionResult.Status.ABORTED;
import static org.junit.platform.engine.TestExecutionResult.Status.FAILED;
import static org.junit.platform.engine.TestExecutionResult.Status.SUCCESSFUL;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;

import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.testkit.engine.EngineTestKit;

class KnownBugTest {
    /** Maven does not run nested classes by itself. */
    static class Marked {
        @Test
        @KnownBug(value = "a lost row", failsWith = "row 7")
        void stated() {
            throw new IllegalStateException("wrapped", new AssertionError("row 7 is missing"));
        }

        @RepeatedTest(1)
        @KnownBug(value = "a lost row", failsWith = "row 7")
        void repeated() {
            throw new AssertionError("row 7 is missing");
        }

        @Test
        @KnownBug(value = "a lost row", failsWith = "row 7", intermittent = true)
        void another() {
            throw new AssertionError("the server did not start");
        }

        @Test
        @KnownBug(value = "a lost row", failsWith = "row 7")
        void mended() {}

        @Test
        @KnownBug(value = "a lost row", failsWith = "row 7", intermittent = true)
        void lucky() {}
    }

    @Test
    void theStatedFailureFailsNoBuild() {
        assertThat(run("stated").getStatus()).isEqualTo(ABORTED);
        assertThat(run("repeated").getStatus()).isEqualTo(ABORTED);
    }

    @Test
    void anyOtherFailureDoes() {
        assertThat(run("another").getStatus()).isEqualTo(FAILED);
    }

    @Test
    void aPassIsReportedUnlessTheBugIsIntermittent() {
        TestExecutionResult mended = run("mended");
        assertThat(mended.getStatus()).isEqualTo(FAILED);
        assertThat(mended.getThrowable().orElseThrow()).hasMessageContainingAll("no longer shows", "a lost row");
        assertThat(run("lucky").getStatus()).isEqualTo(SUCCESSFUL);
    }

    private static TestExecutionResult run(String method) {
        return EngineTestKit.engine("junit-jupiter")
                .selectors(selectMethod(Marked.class, method))
                .execute()
                .testEvents()
                .finished()
                .list()
                .getFirst()
                .getRequiredPayload(TestExecutionResult.class);
    }
}
