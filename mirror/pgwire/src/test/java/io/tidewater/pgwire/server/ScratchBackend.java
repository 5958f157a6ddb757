package io.tidewater.pgwire.server;

import static com.google.common.base.Preconditions.checkState;

import io.tidewater.base.Environment;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Codecs;
import io.tidewater.pgsql.copy.CopyOptions;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.pgsql.settings.TransactionMode;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.RowWriter;
import io.tidewater.pgsql.type.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A backend with one table, {@code notes(id bigint, body text)}, and a few statements that exercise the server. */
final class ScratchBackend implements Backend {
    static final String PASSWORD = "pässword";
    static final List<Field> NOTE_FIELDS = List.of(Field.of("id", PgType.INT8), Field.of("body", PgType.TEXT));

    private static final ScramVerifier VERIFIER =
            ScramVerifier.parse(ScramVerifier.forPassword(PASSWORD).encoded());

    final List<List<String>> notes = new CopyOnWriteArrayList<>();
    final AtomicInteger openResults = new AtomicInteger();
    final AtomicInteger openSessions = new AtomicInteger();
    final Semaphore waiting = new Semaphore(0);
    volatile List<Field> noteFields = NOTE_FIELDS;
    volatile boolean neverWrites;

    @Override
    public Optional<ScramVerifier> verifier(String user) {
        return user.equals("ann") ? Optional.of(VERIFIER) : Optional.empty();
    }

    @Override
    public Session open(Client client) {
        openSessions.incrementAndGet();
        return new ScratchSession(client);
    }

    private record Plan(List<PgType> parameterTypes, Supplier<List<Field>> columns, Function<Values, Result> body)
            implements Statement {
        @Override
        public List<Field> fields() {
            return columns.get();
        }

        @Override
        public Result execute(Values parameters) {
            return body.apply(parameters);
        }
    }

    /** A query that can get no snapshot. */
    private record TooLate(List<PgType> parameterTypes, List<Field> fields) implements Statement {
        TooLate() {
            this(List.of(), NOTE_FIELDS);
        }

        @Override
        public void fixSnapshot() {
            throw new PgException(SqlState.SNAPSHOT_TOO_OLD, "snapshot too old");
        }

        @Override
        public Result execute(Values parameters) {
            return Result.Rows.ofText(List.of());
        }
    }

    private final class ScratchSession implements Session {
        private final Client client;
        private final Semaphore woken = new Semaphore(0);
        private List<List<String>> written;
        private long lastCheckNanos;

        ScratchSession(Client client) {
            this.client = client;
        }

        @Override
        public Statement prepare(String sql, List<PgType> declared) {
            Optional<Statement> probe = DriverQueries.prepare(sql, client, this);
            if (probe.isPresent()) {
                return probe.get();
            }
            TokenCursor tokens = TokenCursor.of(sql);
            return switch (tokens.next().text()) {
                case "insert" ->
                    new Plan(declared.isEmpty() ? List.of(PgType.INT8, PgType.TEXT) : declared, List::of, row -> {
                        insert(row);
                        return Result.Done.inserted(1);
                    });
                case "table" -> new Plan(List.of(), () -> noteFields, _ -> Result.Rows.ofText(notes));
                case "echo" -> echo(TypeName.parse(tokens).resolve(), declared);
                case "count" -> new Plan(List.of(), () -> NOTE_FIELDS.subList(0, 1), _ -> endless());
                case "wait" -> new Plan(List.of(), List::of, _ -> awaitCancel());
                case "linger" -> {
                    Environment.SYSTEM.sleep(Duration.ofMillis(100));
                    yield checkingDeadlineAt(System::nanoTime);
                }
                case "overlook" -> {
                    client.cancel();
                    yield new Plan(List.of(), () -> noteFields, _ -> Result.Rows.ofText(notes));
                }
                case "look" -> checkingDeadlineAt(() -> lastCheckNanos);
                case "values" -> new TooLate();
                case "copy" -> copy(tokens);
                default -> throw tokens.syntaxError();
            };
        }

        private void insert(Values row) {
            var id = new Datum();
            row.read(0, DataType.of(PgType.INT8), id);
            written.add(Arrays.asList(Long.toString(id.asLong()), row.text(1)));
        }

        private Statement echo(DataType type, List<PgType> declared) {
            return new Plan(declared, () -> List.of(new Field("echo", type)), parameters -> {
                var value = new Datum();
                parameters.read(0, type, value);
                return Result.Rows.ofText(List.of(
                        List.of(Codecs.format(type, value, client.settings().zone()))));
            });
        }

        private Statement copy(TokenCursor tokens) {
            tokens.expectKeyword("notes");
            boolean in = tokens.acceptKeywords("from", "stdin") || !tokens.acceptKeywords("to", "stdout");
            CopyOptions options = CopyOptions.parse(tokens, in ? CopyOptions.Direction.IN : CopyOptions.Direction.OUT);
            return new Plan(
                    List.of(),
                    List::of,
                    _ -> in
                            ? new Result.CopyIn("notes", NOTE_FIELDS, options, this::insert, () -> {})
                            : new Result.CopyOut(NOTE_FIELDS, options, Result.Rows.ofText(notes)));
        }

        private Result endless() {
            openResults.incrementAndGet();
            return new Result.Rows() {
                private long count;

                @Override
                public boolean next(RowWriter row) {
                    row.writeLong(++count);
                    return true;
                }

                @Override
                public void close() {
                    openResults.decrementAndGet();
                }
            };
        }

        /** Does what the server's watch would do if it came by at that time. */
        private Statement checkingDeadlineAt(LongSupplier nanos) {
            return new Plan(List.of(), List::of, _ -> {
                lastCheckNanos = nanos.getAsLong();
                ((ConnectedClient) client).checkDeadline(lastCheckNanos);
                client.checkCancelled();
                return Result.Done.inserted(0);
            });
        }

        private Result awaitCancel() {
            waiting.release();
            woken.acquireUninterruptibly();
            client.checkCancelled();
            throw new IllegalStateException("Woken without a cancel");
        }

        @Override
        public void begin(TransactionMode.Isolation isolation) {
            checkState(written == null, "Already in a transaction");
            written = new ArrayList<>();
        }

        @Override
        public void commit() {
            List<List<String>> rows = written;
            rollback();
            if (rows.stream().anyMatch(row -> row.getFirst().equals("-1"))) {
                throw new PgException(SqlState.INSUFFICIENT_RESOURCES, "refused at commit");
            }
            notes.addAll(rows);
        }

        @Override
        public void rollback() {
            checkState(written != null, "Not in a transaction");
            written = null;
        }

        @Override
        public boolean neverWrites() {
            return neverWrites;
        }

        @Override
        public void cancel() {
            woken.release();
        }

        @Override
        public void close() {
            openSessions.decrementAndGet();
        }
    }
}
