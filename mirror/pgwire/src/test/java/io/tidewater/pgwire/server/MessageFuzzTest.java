package io.tidewater.pgwire.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.settings.SessionSettings;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Damaged conversations must end in errors with a proper SQLSTATE, never in an internal error or a hang. */
@Timeout(60)
class MessageFuzzTest {
    private static final List<String> STATEMENTS = List.of(
            "insert $1, $2",
            "table notes",
            "copy notes from stdin",
            "copy notes to stdout (format csv, header, force_quote *)",
            "begin isolation level serializable",
            "commit and chain",
            "rollback",
            "savepoint a",
            "rollback to a",
            "set time zone -3.5",
            "set local x.y to E'\\u00e9\\x41', $t$ $t$",
            "show all",
            "discard all",
            "deallocate s",
            "",
            "select pg_catalog.version() as v /* a /* b */ */, U&'\\0041'; select 1");

    private final ScratchBackend backend = new ScratchBackend();

    @Test
    void damagedConversations() throws IOException {
        int errors = 0;
        for (int seed = 0; seed < 20_000; seed++) {
            var random = new Random(seed);
            var conversation = new Buffer(256);
            for (int i = 0; i < 12; i++) {
                addMessage(random, conversation);
            }
            backend.notes.clear();
            backend.neverWrites = random.nextBoolean();
            String replies = converse(conversation.toByteArray(), new ByteArrayOutputStream());
            assertThat(replies).as("seed %d", seed).doesNotContain("CXX000");
            errors += replies.contains("C08P01") ? 1 : 0;
        }
        assertThat(errors).isGreaterThan(1000);
        assertThat(backend.openSessions).hasValue(0);
    }

    @Test
    void damagedGreetingsOpenNoSession() throws IOException {
        var greeting = new Buffer(256);
        byte[] parameters = "user\0ann\0options\0-c a.b=c\0\0".getBytes(US_ASCII);
        greeting.putInt(8 + parameters.length);
        greeting.putInt(3 << 16);
        greeting.put(parameters);
        frame('p', "SCRAM-SHA-256\0\0\0\0\013n,,n=,r=abc".getBytes(US_ASCII), greeting);
        frame('p', ("c=biws,r=abc,p=" + "A".repeat(43) + "=").getBytes(US_ASCII), greeting);
        try (PgServer server = PgServer.start(ServerOptions.on("127.0.0.1", 0), backend)) {
            for (int seed = 0; seed < 500; seed++) {
                try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
                    socket.getOutputStream().write(damaged(new Random(seed), greeting.toByteArray()));
                    socket.shutdownOutput();
                    assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
                            .as("seed %d", seed)
                            .doesNotContain("server_version", "XX000");
                }
            }
        }
    }

    @Test
    void theReplyToBeginWaitsOnlyForMessagesThatHaveArrived() throws IOException {
        assertThat(writesAfter("Qbegin", "Qtable notes")).hasSize(1);
        assertThat(writesAfter("Qbegin")).singleElement().asString().endsWith("T");
        assertThat(writesAfter("Qbegin", "CS")).singleElement().asString().contains("BEGIN");
        assertThat(writesAfter("Qtable notes", "Qtable notes")).hasSize(2);
    }

    @Test
    void aPrepareThatGetsNoSnapshotLeavesNoStatement() throws IOException {
        String begin = "Qbegin isolation level repeatable read";
        String parse = "Ps\0values\0\0";

        assertThat(String.join("", writesAfter(begin, parse, "S", "Qrollback", parse, "S")))
                .containsOnlyOnce("72000")
                .doesNotContain("42P05");
        assertThat(String.join("", writesAfter(begin, "Qprepare s as values", "Qrollback", parse, "S")))
                .containsOnlyOnce("72000")
                .doesNotContain("42P05");
    }

    @Test
    void preparingAndRunningShareOneTimeoutAndTheNextStatementHasItsOwn() throws IOException {
        String limit = "Qset statement_timeout = 50";

        assertThat(String.join("", writesAfter(limit, "Qlinger", "Qlook")))
                .containsOnlyOnce("57014")
                .containsOnlyOnce("INSERT 0 0");
        assertThat(String.join("", writesAfter(limit, "P\0linger\0\0", "B" + "\0".repeat(7), "E\0\0\0\0", "S")))
                .containsOnlyOnce("57014");
    }

    /** What is written, after the greeting, before the server would wait for more than these messages. */
    private List<String> writesAfter(String... messages) throws IOException {
        var input = new Buffer(64);
        for (String message : messages) {
            frame(message.charAt(0), (message.substring(1) + "\0").getBytes(US_ASCII), input);
        }
        List<String> writes = new ArrayList<>();
        converse(input.toByteArray(), new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
                writes.add(new String(bytes, offset, length, ISO_8859_1));
            }
        });
        return writes.subList(1, writes.size() - 1);
    }

    private String converse(byte[] input, ByteArrayOutputStream replies) throws IOException {
        var in = new MessageReader(new ByteArrayInputStream(input), MemoryBudget.ofHeap().new Account());
        var out = new MessageWriter(replies);
        var startup = new StartupPacket("ann", "db", Map.of(), List.of());
        var client = new ConnectedClient(
                startup, 1, new Socket(), new SessionSettings(List.of(), Map.of()), in, out, () -> {}, Optional::empty);
        try (Session session = backend.open(client)) {
            new Conversation(client, session, in, out).run();
        } catch (EOFException | FatalException _) {
            out.flush();
        }
        return replies.toString(ISO_8859_1);
    }

    private static void addMessage(Random random, Buffer conversation) {
        String name = random.nextInt(4) == 0 ? "s\0" : "\0";
        String sql = STATEMENTS.get(random.nextInt(STATEMENTS.size())) + "\0";
        char type = "QQPPBBBDEEECSSSHddcf".charAt(random.nextInt(20));
        String body = switch (type) {
            case 'Q', 'f' -> sql;
            case 'P' -> name + sql + "\0\0";
            case 'B' ->
                name
                        + name
                        + (random.nextBoolean() ? "\0\0\0\0\0\0" : "\0\1\0\1\0\2\0\0\0\010abcdefgh\0\0\0\1x\0\1\0\1");
            case 'D', 'C' -> (random.nextBoolean() ? "S" : "P") + name;
            case 'E' -> name + "\0\0\0" + (char) random.nextInt(2);
            case 'd' -> "1\t\\101\\x41\\n\n2\t\\N\n";
            default -> "";
        };
        byte[] bytes = body.getBytes(ISO_8859_1);
        frame(type, random.nextInt(5) == 0 ? damaged(random, bytes) : bytes, conversation);
        if (random.nextInt(200) == 0) {
            conversation.put(random.nextInt());
        }
    }

    private static void frame(char type, byte[] body, Buffer out) {
        out.put(type);
        out.putInt(body.length + 4);
        out.put(body);
    }

    private static byte[] damaged(Random random, byte[] bytes) {
        byte[] result = Arrays.copyOf(bytes, random.nextInt(4) == 0 ? random.nextInt(bytes.length + 3) : bytes.length);
        for (int i = random.nextInt(3); i > 0 && result.length > 0; i--) {
            result[random.nextInt(result.length)] =
                    (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(4) - 1);
        }
        return result;
    }
}
