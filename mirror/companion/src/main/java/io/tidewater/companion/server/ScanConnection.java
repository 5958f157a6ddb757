package io.tidewater.companion.server;

import static java.util.Objects.requireNonNull;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.codec.ClientEncoding;
import io.tidewater.pgsql.codec.RowEncoder;
import io.tidewater.pgwire.server.DataRowWriter;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Answers one connection of {@code postgres_fdw}, which declares cursors and fetches from them. Its other commands need no action. */
final class ScanConnection implements AutoCloseable {
    private static final Pattern DECLARE = Pattern.compile("DECLARE (c\\d+) CURSOR FOR\\s+(.*)", Pattern.DOTALL);
    private static final Pattern FETCH = Pattern.compile("FETCH (\\d+) FROM (c\\d+)");
    private static final Pattern IGNORED =
            Pattern.compile("(SET|START|COMMIT|ABORT|SAVEPOINT|RELEASE|ROLLBACK|DEALLOCATE) .*");

    private static final int MAX_CURSORS = 256;
    private static final int SEND_BYTES = 32 << 10;

    private static final class Cursor {
        final Scans.Opened scan;
        final RowEncoder encoder;
        boolean ended;

        Cursor(Scans.Opened scan, ClientEncoding encoding, Buffer out) {
            this.scan = scan;
            encoder =
                    new DataRowWriter(scan.fields(), new boolean[scan.fields().size()], ZoneOffset.UTC, encoding, out);
        }

        void end() {
            if (!ended) {
                ended = true;
                scan.rows().close();
            }
        }
    }

    private final Wire wire;
    private final Consumer<RuntimeException> onFailure;
    private final Map<String, Cursor> cursors = new HashMap<>();
    private ClientEncoding encoding = ClientEncoding.UTF8;
    private String parsed = "";
    private List<@Nullable String> parameters = List.of();
    private @Nullable Cursor fetching;
    private int rowsToFetch;

    ScanConnection(Wire wire, Consumer<RuntimeException> onFailure) {
        this.wire = wire;
        this.onFailure = onFailure;
    }

    /** Returns once it would have to wait for the other end. */
    void serve(Scans scans) throws IOException {
        while (wire.flush()) {
            Wire.Message message = fetching == null ? wire.poll() : null;
            try {
                if (message != null) {
                    answer(message, scans);
                } else if (fetching != null) {
                    sendRows(fetching, scans);
                } else {
                    return;
                }
            } catch (RuntimeException e) {
                onFailure.accept(e);
                fetching = null;
                wire.out().clear();
                // Of all errors, only this one passes WHEN OTHERS.
                wire.put('E', "SERROR", "C" + SqlState.QUERY_CANCELED.code(), "Mthe scan has failed", "");
                ready();
            }
        }
    }

    private void answer(Wire.Message message, Scans scans) throws IOException {
        switch (message.type()) {
            case Wire.STARTUP -> greet(message);
            case 'P' -> {
                var _ = message.string();
                parsed = message.string(encoding);
            }
            case 'B' -> {
                // The portal and the statement have no names, and all parameters are texts.
                message.body().position(2 + Short.BYTES);
                parameters = message.cells(encoding);
            }
            case 'D', 'E' -> {}
            case 'S' -> {
                declare(scans);
                "12n".chars().forEach(type -> wire.put((char) type));
                complete();
            }
            case 'Q' -> run(message.string(encoding));
            case 'X' -> throw new EOFException("The client has left");
            default -> throw PgException.unsupported("this request for a scan");
        }
    }

    private void greet(Wire.Message startup) throws IOException {
        if (startup.body().getShort() != 3) {
            throw new EOFException("A cancel request has no answer");
        }
        startup.body().position(Integer.BYTES);
        for (String name = startup.string(); !name.isEmpty(); name = startup.string()) {
            String value = startup.string();
            encoding = name.equals("client_encoding") ? ClientEncoding.named(value) : encoding;
        }
        wire.put('R', () -> wire.out().putInt(0));
        // From this version on it declares a cursor again, and does not move it backward.
        wire.put('S', "server_version", "15.0");
        ready();
    }

    private void declare(Scans scans) {
        Matcher declare = DECLARE.matcher(parsed);
        if (!declare.matches()) {
            throw PgException.unsupported("the request " + parsed);
        } else if (cursors.values().stream().filter(cursor -> !cursor.ended).count() == MAX_CURSORS) {
            throw new PgException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a statement may have %d scans under way".formatted(MAX_CURSORS));
        }
        cursors.put(declare.group(1), new Cursor(scans.open(declare.group(2), parameters), encoding, wire.out()));
    }

    private void run(String command) {
        Matcher fetch = FETCH.matcher(command);
        if (fetch.matches()) {
            fetching = requireNonNull(cursors.get(fetch.group(2)));
            rowsToFetch = Integer.parseInt(fetch.group(1));
            int columns = fetching.scan.fields().size();
            // It only counts the columns, so each has an empty name and 18 bytes of zeros.
            wire.put('T', () -> {
                wire.out().putShort(columns);
                wire.out().put(new byte[19 * columns]);
            });
            return;
        } else if (command.startsWith("CLOSE ")) {
            Optional.ofNullable(cursors.remove(command.substring("CLOSE ".length())))
                    .ifPresent(Cursor::end);
        } else if (!IGNORED.matcher(command).matches()) {
            throw PgException.unsupported("the request " + command)
                    .withHint("Install the newest minor release of PostgreSQL on the query node.");
        }
        complete();
    }

    private void sendRows(Cursor cursor, Scans scans) {
        Buffer out = wire.out();
        for (; rowsToFetch > 0 && !cursor.ended; rowsToFetch--) {
            int start = out.size();
            if (start >= SEND_BYTES) {
                return;
            }
            out.put('D');
            int body = out.extend(Integer.BYTES) + Integer.BYTES;
            cursor.encoder.beginRow();
            if (cursor.scan.rows().next(cursor.encoder)) {
                out.setInt(start + 1, out.size() - start - 1);
                scans.admit(ByteBuffer.wrap(out.array(), body, out.size() - body));
            } else {
                out.truncate(start);
                cursor.end();
            }
        }
        fetching = null;
        complete();
    }

    private void complete() {
        wire.put('C', "OK");
        ready();
    }

    private void ready() {
        wire.put('Z', () -> wire.out().put('I'));
    }

    void closeCursors() {
        cursors.values().forEach(Cursor::end);
        cursors.clear();
    }

    @Override
    public void close() throws IOException {
        closeCursors();
        wire.close();
    }
}
