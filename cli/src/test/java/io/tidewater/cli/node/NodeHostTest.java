package io.tidewater.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ConfigFile;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Role;
import io.tidewater.base.Threads;
import io.tidewater.testkit.JavaProcess;
import io.tidewater.testkit.TestNodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A real process hosts a store node, because Ratis has a mind of its own about dying threads. */
class NodeHostTest {
    @SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
    enum Failure {
        OF_A_THREAD(_ -> Thread.ofPlatform().daemon().start(NodeHostTest::throwException)),
        OF_A_REPEATED_TASK(_ -> {
            var _ = Threads.scheduler("test", 1)
                    .scheduleWithFixedDelay(NodeHostTest::throwException, 0, 1, TimeUnit.SECONDS);
        }),
        OF_THE_MAIN_THREAD(Thread::interrupt),
        ERROR_IN_A_TASK(_ -> Environment.SYSTEM.io().execute(() -> {
            throw new NoClassDefFoundError("planted");
        })),
        EXCEPTION_IN_A_TASK(_ -> Environment.SYSTEM.cpu().execute(NodeHostTest::throwException));

        private final Consumer<Thread> cause;

        Failure(Consumer<Thread> cause) {
            this.cause = cause;
        }
    }

    @TempDir
    Path directory;

    private Iterator<String> log;

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "EXCEPTION_IN_A_TASK")
    void aFailureEndsTheProcessWithAnErrorCode(Failure failure) throws Exception {
        Process node = startAndCause(failure);
        try {
            assertThat(node.waitFor(1, TimeUnit.MINUTES)).as("it has ended").isTrue();
            assertThat(node.exitValue()).isEqualTo(1);
            awaitLine("so this node ends");
        } finally {
            node.destroyForcibly();
        }
    }

    @Test
    void aNodeOutlivesOneTaskAndStopsWithZeroWhenTold() throws Exception {
        Process node = startAndCause(Failure.EXCEPTION_IN_A_TASK);
        try {
            awaitLine("A task failed");
            node.toHandle().destroy();
            assertThat(node.waitFor()).isZero();
        } finally {
            node.destroyForcibly();
        }
    }

    private Process startAndCause(Failure failure) throws IOException {
        Path file = directory.resolve("cluster.conf");
        ConfigFile.write(file, ClusterConfig.generate(TestNodes.onLoopback(Role.STORE, 1, directory), Map.of()));
        Process node = JavaProcess.of(NodeHostTest.class, file.toString(), failure.name())
                .start();
        log = node.inputReader(UTF_8).lines().iterator();
        awaitLine("This node leads");
        node.getOutputStream().close();
        return node;
    }

    private void awaitLine(String text) {
        var seen = new StringBuilder();
        while (seen.indexOf(text) < 0 && log.hasNext()) {
            seen.append(log.next()).append('\n');
        }
        assertThat(seen).contains(text);
    }

    private static void throwException() {
        throw new IllegalStateException("planted");
    }

    static void main(String[] arguments) {
        ClusterConfig config = ConfigFile.read(Path.of(arguments[0]));
        Thread main = Thread.currentThread();
        Thread.ofPlatform().daemon().start(() -> {
            IO.readln();
            Failure.valueOf(arguments[1]).cause.accept(main);
        });
        NodeHost.run(new NodeContext(config, config.nodes().getFirst(), false, Environment.SYSTEM), false);
    }
}
