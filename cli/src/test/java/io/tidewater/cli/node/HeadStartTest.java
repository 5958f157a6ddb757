package io.tidewater.cli.node;

import static io.tidewater.testkit.Eventually.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Role;
import io.tidewater.cli.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HeadStartTest {
    private static final Path SESSION = Path.of("/proc/self/autogroup");

    @Test
    void raisesOnlyItsOwnSessionAndOnlyForAWhile() {
        int own = niceness();

        String raised = TestCluster.execute(new ProcessBuilder(
                        "setsid",
                        ProcessHandle.current().info().command().orElseThrow(),
                        HeadStart.javaOption(Role.STORE),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Starter.class.getName()))
                .succeeded()
                .out();

        assertThat(raised).isEqualTo(mayRaise() ? "-10" : "0");
        assertThat(niceness()).isEqualTo(own);
    }

    private static boolean mayRaise() {
        var attempt = new ProcessBuilder("setsid", "sh", "-c", "echo -1 > " + SESSION);
        return TestCluster.execute(attempt).exitCode() == 0;
    }

    private static int niceness() {
        try {
            String session = Files.exists(SESSION) ? Files.readString(SESSION).strip() : "";
            return session.isEmpty() ? 0 : Integer.parseInt(session.replaceAll(".* ", ""));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Prints its niceness during the head start, and fails unless that ends. */
    static final class Starter {
        public static void main(String[] arguments) {
            var end = new CompletableFuture<Void>();
            HeadStart.takeUntil(end::join);
            System.out.print(niceness());
            end.complete(null);
            until("the head start ends", () -> niceness() == 0);
        }
    }
}
