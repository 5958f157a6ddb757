package io.tidewater.pgwire.server;

import io.tidewater.pgwire.PgException;
import io.tidewater.pgwire.SqlState;
import io.tidewater.pgwire.codec.RowEncoder;
import io.tidewater.pgwire.copy.CopyOptions;
import io.tidewater.pgwire.copy.CopyReader;
import io.tidewater.pgwire.copy.CopyWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a portal and moves its rows, in either direction. */
final class PortalRunner {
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

    /**
     * Returns the completion tag, which is yet to be sent, or null if the client has been told that there is none.
     *
     * @param maxRows zero for all
     */
    Result.@Nullable Done run(Portal portal, int maxRows) throws IOException {
        Prepared prepared = portal.prepared();
        if (!prepared.runsInFailedTransaction()) {
            transaction.checkNotFailed();
        }
        switch (prepared) {
            case Prepared.Empty _ -> {
                out.send(MessageWriter.EMPTY_QUERY);
                return null;
            }
            // Commands cannot be cancelled: a commit must report its true outcome.
            case Prepared.Command it -> {
                return deliver(portal, portal.start() ? commands.run(it.command()) : resumed(portal), maxRows);
            }
            case Prepared.OfSession it -> {
                client.startStatement(session);
                try {
                    return deliver(portal, portal.start() ? execute(it.statement(), portal) : resumed(portal), maxRows);
                } finally {
                    client.endStatement();
                }
            }
        }
    }

    private Result execute(Statement statement, Portal portal) {
        transaction.enterSession();
        Result result = statement.execute(portal.parameters);
        if (result instanceof Result.Rows rows) {
            portal.hold(rows);
            if (!statement.fields().equals(portal.prepared().fields())) {
                throw new PgException(SqlState.FEATURE_NOT_SUPPORTED, Portal.RESULT_TYPE_CHANGED);
            }
        }
        return result;
    }

    private static Result resumed(Portal portal) {
        if (portal.rows() != null) {
            return portal.rows();
        }
        if (portal.prepared().fields().isEmpty()) {
            throw new PgException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal has already run");
        }
        return Result.Rows.ofText(List.of());
    }

    private Result.@Nullable Done deliver(Portal portal, Result result, int maxRows) throws IOException {
        return switch (result) {
            case Result.Done done -> done;
            case Result.Rows rows -> select(portal, rows, maxRows > 0 ? maxRows : Long.MAX_VALUE);
            case Result.CopyOut copy -> copyOut(portal, copy);
            case Result.CopyIn copy -> copyIn(copy);
        };
    }

    private Result.@Nullable Done select(Portal portal, Result.Rows rows, long limit) throws IOException {
        portal.hold(rows);
        var row = new DataRowWriter(
                portal.prepared().fields(),
                portal.binaryColumns(),
                client.settings().zone(),
                out.buffer);
        long sent = sendRows('D', rows, row, limit);
        if (sent == limit) {
            out.send(MessageWriter.PORTAL_SUSPENDED);
            return null;
        }
        Result.Done done = rows.done(sent);
        portal.closeRows();
        return done;
    }

    private long sendRows(char messageType, Result.Rows rows, RowEncoder row, long limit) throws IOException {
        for (long sent = 0; sent < limit; sent++) {
            client.checkCancelled();
            out.begin(messageType);
            row.beginRow();
            if (!rows.next(row)) {
                out.abandon();
                return sent;
            }
            row.endRow();
            out.end();
            out.flushIfFull();
        }
        return limit;
    }

    private Result.Done copyOut(Portal portal, Result.CopyOut copy) throws IOException {
        portal.hold(copy.rows());
        var row =
                new CopyWriter(copy.fields(), copy.options(), client.settings().zone(), out.buffer);
        out.copyResponse('H', copy.fields().size());
        if (copy.options().header() != CopyOptions.Header.NONE) {
            out.begin('d');
            row.writeHeader();
            out.end();
        }
        long sent = sendRows('d', copy.rows(), row, Long.MAX_VALUE);
        portal.closeRows();
        out.send(MessageWriter.COPY_DONE);
        return new Result.Done("COPY", sent);
    }

    /** After an error here, {@link Conversation} drops the COPY messages that are still on their way. */
    private Result.Done copyIn(Result.CopyIn copy) throws IOException {
        var reader =
                new CopyReader(copy.fields(), copy.options(), client.settings().zone(), copy.rows());
        out.copyResponse('G', copy.fields().size());
        out.flush();
        while (true) {
            char type = in.next();
            client.checkCancelled();
            switch (type) {
                case 'd' -> reader.feed(in.array(), in.offset(), in.remaining());
                case 'c' -> {
                    return new Result.Done("COPY", reader.finish());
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
}
