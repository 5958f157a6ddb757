package io.tidewater.pgwire.server;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.codec.ClientEncoding;
import io.tidewater.pgsql.codec.RowEncoder;
import io.tidewater.pgsql.copy.CopyOptions;
import io.tidewater.pgsql.copy.CopyReader;
import io.tidewater.pgsql.copy.CopyWriter;
import io.tidewater.pgsql.type.Field;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a portal and moves its rows, in either direction. */
final class PortalRunner {
    /** A signature, no flags and no extension. */
    private static final byte[] BINARY_COPY_HEADER =
            "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);

    private final ConnectedClient client;
    private final Session session;
    private final Transaction transaction;
    private final CommandRunner commands;
    private final MessageReader in;
    private final MessageWriter out;

    PortalRunner(
            ConnectedClient client,
            Session session,
            Transaction transaction,
            CommandRunner commands,
            MessageReader in,
            MessageWriter out) {
        this.client = client;
        this.session = session;
        this.transaction = transaction;
        this.commands = commands;
        this.in = in;
        this.out = out;
    }

    /** As in PostgreSQL, a query reads as of its Bind message, and any other statement at most fixes its block's snapshot there. */
    void afterBinding(Portal portal) {
        if (!(portal.prepared() instanceof Prepared.OfSession prepared)) {
            return;
        }
        client.startStatement(session);
        try {
            if (prepared.statement().startsWhenBound()) {
                session.noteStatement(prepared.sql());
                start(portal);
            } else {
                transaction.afterPreparing(prepared);
            }
        } catch (RuntimeException | Error e) {
            portal.fail();
            throw e;
        } finally {
            client.endStatement();
        }
    }

    void describe(Portal portal) {
        List<Field> fields = portal.describe();
        if (!fields.isEmpty()) {
            transaction.checkNotFailed();
        }
        out.rowDescription(fields, portal.binaryColumns());
    }

    /**
     * Returns the completion tag, which is yet to be sent, or null if the client has been told that there is none.
     *
     * @param maxRows zero for all
     * @param describe whether to send the columns before any rows, as the simple protocol does
     */
    Result.@Nullable Done run(Portal portal, int maxRows, boolean describe) throws IOException {
        Prepared prepared = portal.prepared();
        if (!prepared.runsInFailedTransaction()) {
            transaction.checkNotFailed();
        }
        portal.checkRunnable();
        if (prepared instanceof Prepared.Empty) {
            out.send(MessageWriter.EMPTY_QUERY);
            return null;
        }
        if (prepared instanceof Prepared.OfSession) {
            client.startStatement(session); // Commands cannot be cancelled: a commit must report its true outcome.
        }
        portal.running = true;
        try {
            Result result = portal.result() != null ? portal.result() : start(portal);
            if (describe && result instanceof Result.Rows) {
                out.rowDescription(portal.fields(), portal.binaryColumns());
            }
            Result.Done done = switch (result) {
                case Result.Done finished -> finished;
                case Result.Rows rows -> select(portal, rows, maxRows > 0 ? maxRows : Long.MAX_VALUE);
                case Result.CopyOut copy ->
                    copy.options().format() == CopyOptions.Format.BINARY ? copyOutBinary(copy) : copyOut(copy);
                case Result.CopyIn copy -> copyIn(copy);
                case Result.CopyBytes copy -> receive(copy.columns(), copy.binary(), () -> pass(copy), copy.atEnd());
            };
            if (done != null && portal.isBound()) {
                portal.finish(done);
            }
            return done;
        } catch (RuntimeException | Error e) {
            portal.fail();
            throw e;
        } finally {
            portal.running = false;
            client.endStatement();
            client.renewTimeout();
        }
    }

    private Result start(Portal portal) {
        if (portal.prepared() instanceof Prepared.Command it) {
            Result result = commands.run(it.command());
            if (portal.isBound()) { // The end of a transaction closes even its own portal.
                portal.start(result);
            }
            return result;
        }
        var prepared = (Prepared.OfSession) portal.prepared();
        if (prepared.statement().isQuery()) {
            transaction.enterSession();
        }
        Result result = client.work(() -> prepared.execute(portal.parameters, portal.completesPreparing()));
        portal.start(result);
        return result;
    }

    private Result.@Nullable Done select(Portal portal, Result.Rows rows, long limit) throws IOException {
        rows.resume();
        ZoneId zone = client.settings().zone();
        ClientEncoding encoding = client.encoding();
        long sent = sender('D', to -> new DataRowWriter(portal.fields(), portal.binaryColumns(), zone, encoding, to))
                .send(rows, limit);
        if (sent == limit) {
            out.send(MessageWriter.PORTAL_SUSPENDED);
            return null;
        }
        return rows.done(sent);
    }

    private RowSender sender(char messageType, Function<Buffer, RowEncoder> encoders) {
        int extraDigits = client.settings().state().extraFloatDigits();
        return new RowSender(client, out, messageType, to -> {
            RowEncoder encoder = encoders.apply(to);
            encoder.printFloatsWith(extraDigits);
            return encoder;
        });
    }

    private Result.Done copyOut(Result.CopyOut copy) throws IOException {
        copy.rows().resume();
        ZoneId zone = client.settings().zone();
        ClientEncoding encoding = copy.options().encoding().orElseGet(client::encoding);
        Function<Buffer, CopyWriter> writers = to -> new CopyWriter(copy.fields(), copy.options(), zone, encoding, to);
        out.copyResponse('H', copy.fields().size(), false);
        if (copy.options().header() != CopyOptions.Header.NONE) {
            out.begin('d');
            writers.apply(out.buffer).writeHeader();
            out.end();
        }
        long sent = sender('d', writers::apply).send(copy.rows(), Long.MAX_VALUE);

        out.send(MessageWriter.COPY_DONE);
        return new Result.Done("COPY", sent);
    }

    /** Drivers expect the file's header in the message of the first row, and its trailer in a message of its own. */
    private Result.Done copyOutBinary(Result.CopyOut copy) throws IOException {
        copy.rows().resume();
        boolean[] binary = new boolean[copy.fields().size()];
        Arrays.fill(binary, true);
        ZoneId zone = client.settings().zone();
        ClientEncoding encoding = client.encoding();
        var sender =
                new RowSender(client, out, 'd', to -> new DataRowWriter(copy.fields(), binary, zone, encoding, to));
        out.copyResponse('H', binary.length, true);
        long sent = sender.send(copy.rows(), 1, BINARY_COPY_HEADER);
        sent += sent == 0 ? 0 : sender.send(copy.rows(), Long.MAX_VALUE);
        out.begin('d');
        if (sent == 0) {
            out.buffer.put(BINARY_COPY_HEADER);
        }
        out.buffer.putShort(-1);
        out.end();
        out.send(MessageWriter.COPY_DONE);
        return new Result.Done("COPY", sent);
    }

    private Result.Done copyIn(Result.CopyIn copy) throws IOException {
        if (copy.options().format() == CopyOptions.Format.BINARY) {
            throw PgException.unsupported("COPY FROM in the binary format");
        }
        var reader = new CopyReader(
                copy.table(), copy.fields(), copy.options(), client.settings().zone(), copy.rows());
        reader.readAs(
                client.settings().state().inputStyle(),
                ClientEncoding.named(client.settings().get("client_encoding")));
        return receive(copy.fields().size(), false, () -> feed(reader), () -> {
            long copied = client.work(reader::finish);
            copy.atEnd().run();
            return new Result.Done("COPY", copied);
        });
    }

    /** After an error here, {@link Conversation} drops the COPY messages that are still on their way. */
    private Result.Done receive(int columns, boolean binary, Runnable onData, Supplier<Result.Done> atEnd)
            throws IOException {
        out.copyResponse('G', columns, binary);
        out.flush();
        while (true) {
            char type = in.next();
            client.checkCancelled();
            in.requireBody();
            switch (type) {
                case 'd' -> onData.run();
                case 'c' -> {
                    return atEnd.get();
                }
                case 'f' ->
                    throw new PgException(SqlState.QUERY_CANCELED, "COPY from stdin failed: " + in.readString());
                case 'H', 'S' -> {} // Sent by clients that did not know the statement was a COPY.
                default ->
                    throw new FatalException(
                            SqlState.PROTOCOL_VIOLATION, "unexpected message type during COPY from stdin");
            }
        }
    }

    private void pass(Result.CopyBytes copy) {
        copy.parts().accept(ByteBuffer.wrap(in.array(), in.offset(), in.remaining()));
        in.release();
        in.memory.release();
    }

    /** Memory is held for one line at a time, so that a long COPY lets others have their turn. */
    private void feed(CopyReader reader) {
        client.needMemory((long) MessageReader.COPIES * (reader.unfinishedBytes() + in.remaining()));
        reader.take(in.array(), in.offset(), in.remaining());
        in.release();
        var _ = client.work(() -> {
            reader.readLines();
            return true;
        });
        if ((long) MessageReader.COPIES * reader.unfinishedBytes() <= MemoryBudget.FREE_BYTES) {
            in.memory.release();
        }
    }
}
