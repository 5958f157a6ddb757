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
    void raisesOnlyItsOwnProcessAndOnlyForAWhile() {
        Niceness own = Niceness.now();

        String raised = TestCluster.execute(new ProcessBuilder(
                        "setsid",
                        ProcessHandle.current().info().command().orElseThrow(),
                        "--enable-native-access=ALL-UNNAMED",
                        HeadStart.javaOption(Role.STORE),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Starter.class.getName()))
                .succeeded()
                .out();

        Niceness expected =
                mayRaise() ? new Niceness(-10, Math.max(-20, own.thread() - 10)) : new Niceness(0, own.thread());
        assertThat(raised).isEqualTo(expected.toString());
        assertThat(Niceness.now()).isEqualTo(own);
    }

    private static boolean mayRaise() {
        var attempt = new ProcessBuilder("setsid", "sh", "-c", "echo -1 > " + SESSION);
        return TestCluster.execute(attempt).exitCode() == 0;
    }

    private record Niceness(int session, int thread) {
        static Niceness now() {
            try {
                String session =
                        Files.exists(SESSION) ? Files.readString(SESSION).strip() : "";
                String stat = Files.readString(Path.of("/proc/thread-self/stat"));
                return new Niceness(
                        session.isEmpty() ? 0 : Integer.parseInt(session.replaceAll(".* ", "")),
                        Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Prints its niceness during the head start, and fails unless that ends. */
    static final class Starter {
        public static void main(String[] arguments) {
            Niceness usual = Niceness.now();
            var end = new CompletableFuture<Void>();
            HeadStart.takeUntil(end::join);
            System.out.print(Niceness.now());
            end.complete(null);
            until("the head start ends", () -> Niceness.now().equals(usual));
        }
    }
}
