package io.tidewater.pgwire.server;

import com.google.common.base.Suppliers;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.LiteralRules;
import io.tidewater.pgsql.settings.SessionCommand;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The simple and extended query protocols, for one authenticated connection. */
final class Conversation {
    private static final Logger LOG = LoggerFactory.getLogger(Conversation.class);

    /** A literal is also a string and a token before it is a value. */
    private static final int COPIES_OF_SQL = MessageReader.COPIES + 2;

    private static final int BYTES_TO_PARSE_A_TOKEN = 200;
    private static final int BYTES_OF_A_STATEMENT = 512;
    private static final int MAX_SHOWN = 16_384;

    private final ConnectedClient client;
    private final Session session;
    private final MessageReader in;
    private final MessageWriter out;
    private final StatementNamespace names;
    private final Transaction transaction;
    private final CommandRunner commands;
    private final PortalRunner portals;
    private final BiConsumer<String, String> reportParameter;

    private boolean skippingToSync;
    private boolean isReady;
    private boolean reportedStandby;

    /** What the last message prepared, if it was a Parse. */
    private @Nullable Prepared justParsed;

    /** A portal that has not started is described by the Execute right behind, since its columns are those of its run. */
    private @Nullable Portal toDescribe;
    /**
     * Drivers send BEGIN by itself, with the first statement right behind it. Its reply then travels with that
     * statement's, which saves a packet and a wake-up at both ends.
     */
    private boolean holdsReply;

    Conversation(ConnectedClient client, Session session, MessageReader in, MessageWriter out) {
        this.client = client;
        this.session = session;
        this.in = in;
        this.out = out;
        this.names = new StatementNamespace(in.memory);
        this.transaction = new Transaction(client, session, names, in.memory);
        this.commands = new CommandRunner(client, session, transaction, names);
        this.portals = new PortalRunner(client, session, transaction, commands, in, out);
        this.reportParameter = out::parameterStatus;
        client.attach(transaction, names);
    }

    void run() throws IOException {
        try {
            out.parameterStatus("session_authorization", client.user());
            reportStandby();
            ready();
            for (char type = next(); type != 'X'; type = next()) {
                client.stopIdling();
                if (!skippingToSync || type == 'S') {
                    handle(type);
                }
                if (holdsReply && !in.hasMore()) {
                    holdsReply = false;
                    out.flush();
                }
                out.flushIfFull();
            }
        } finally {
            transaction.finish(false);
        }
    }

    private char next() throws IOException {
        boolean losesNothing = isReady && !transaction.inBlock() && !in.hasMore() && !session.hasTemporaryTables();
        isReady = false;
        return losesNothing ? client.rest() : in.next();
    }

    private void handle(char type) throws IOException {
        boolean endsExchange = type == 'Q' || type == 'S' || type == 'F';
        holdsReply &= !endsExchange;
        try {
            dispatch(type);
        } catch (RuntimeException | StackOverflowError | OutOfMemoryError e) {
            out.error("ERROR", forClient(e));
            transaction.fail();
            skippingToSync = true;
            if (!endsExchange) {
                out.flush();
            }
        }
        if (endsExchange) {
            ready();
        }
    }

    private void dispatch(char type) throws IOException {
        if (type != 'd') {
            in.requireBody();
        }
        if ("QPBE".indexOf(type) >= 0) {
            session.noteMessage();
            transaction.start();
        }
        Prepared parsedBefore = justParsed;
        justParsed = null;
        switch (type) {
            case 'Q' -> query();
            case 'P' -> parse();
            case 'B' -> bind(parsedBefore);
            case 'D' -> describe();
            case 'E' -> execute();
            case 'C' -> close();
            case 'H' -> out.flush();
            case 'S' -> transaction.commitIfImplicit();
            case 'F' -> throw PgException.unsupported("a fast-path function call");
            case 'd', 'c', 'f' -> {} // The rest of a COPY that failed.
            default ->
                throw new FatalException(SqlState.PROTOCOL_VIOLATION, "invalid frontend message type " + (int) type);
        }
    }

    private void query() throws IOException {
        String sql = in.readString();
        in.expectEnd();
        in.release();
        names.closeStatement("");
        List<Lexer.Span> statements = Lexer.split(sql, Suppliers.memoize(this::literalRules));
        if (statements.isEmpty()) {
            out.send(MessageWriter.EMPTY_QUERY);
            transaction.commitIfImplicit();
        }
        if (statements.size() > 1) {
            checkSyntax(statements);
        }
        for (int i = 0; i < statements.size(); i++) {
            transaction.start();
            if (statements.size() > 1) {
                transaction.noteSharedMessage();
            }
            Prepared prepared = prepare(sql, statements.get(i), List.of());
            Portal portal = names.portalToBind("");
            portal.bind(prepared);
            names.weighUnnamedPortal(client.settings().keptBytes());

            Result.Done done = portals.run(portal, 0, true);
            if (i == statements.size() - 1) {
                transaction.commitIfImplicit(); // First, so that a failed commit is not preceded by a success.
            }
            complete(done);
            holdsReply = statements.size() == 1
                    && prepared instanceof Prepared.Command it
                    && it.command() instanceof SessionCommand.Begin;
            names.closePortal(""); // Its statement may be large, and the client may now fall silent.
            out.flushIfFull();
        }
    }

    /** PostgreSQL reads the whole message first, so nothing is committed ahead of a syntax error. */
    private void checkSyntax(List<Lexer.Span> statements) {
        boolean lasts = !session.neverWrites();
        for (Lexer.Span span : statements) {
            client.startStatement(session);
            try {
                client.needMemory(bytesToParse(span));
                SessionCommand command = SessionCommand.parse(span.sql()).orElse(null);
                if (command == null || command instanceof SessionCommand.Prepare) {
                    session.checkSyntax(
                            command instanceof SessionCommand.Prepare prepare ? prepare.statement() : span.sql());
                }
                lasts |= command != null && command.outlastsLaterError();
            } catch (PgException e) {
                // A statement that is refused has not been read to its end, and may be a syntax error to PostgreSQL.
                boolean mayBeOne =
                        e.state() == SqlState.FEATURE_NOT_SUPPORTED || e.state() == SqlState.READ_ONLY_SQL_TRANSACTION;
                if (e.state() == SqlState.SYNTAX_ERROR || (mayBeOne && lasts)) {
                    throw inMessage(e, span);
                }
            } finally {
                client.endStatement();
            }
        }
    }

    /** The session may have to wait for them, which a time-out or a cancel request ends. */
    private LiteralRules literalRules() {
        client.startStatement(session);
        try {
            return session.literalRules();
        } finally {
            client.endStatement();
        }
    }

    private static long bytesToParse(Lexer.Span span) {
        return (long) COPIES_OF_SQL * span.sql().length() + (long) BYTES_TO_PARSE_A_TOKEN * span.tokens();
    }

    private static PgException inMessage(PgException error, Lexer.Span span) {
        return error.position() > 0 ? error.at(error.position() - 1 + span.offset()) : error;
    }

    private void parse() {
        String name = in.readString();
        if (name.isEmpty()) {
            names.closeStatement(name); // Even if this one fails, no Bind may find the one before.
        }
        String sql = in.readString();
        List<Lexer.Span> statements = Lexer.split(sql, Suppliers.memoize(this::literalRules));
        List<PgType> types = new ArrayList<>();
        // Any other type can be declared only where the statement infers it too.
        Map<Integer, Integer> inferred = new TreeMap<>();
        for (int remaining = in.readUnsignedShort(); remaining > 0; remaining--) {
            int oid = in.readInt();
            types.add(PgType.byOid(oid).orElse(PgType.UNKNOWN));
            if (oid != 0 && PgType.byOid(oid).isEmpty()) {
                inferred.put(types.size() - 1, oid);
            }
        }
        in.expectEnd();
        if (statements.size() > 1) {
            throw new PgException(SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        Prepared prepared = statements.isEmpty()
                ? new Prepared.Empty(types, List.of())
                : prepare(sql, statements.getFirst(), types);
        inferred.forEach((index, oid) -> {
            if (!prepared.parameterOids().get(index).equals(oid)) {
                throw PgException.unsupported("a parameter of the type with OID " + oid);
            }
        });
        // One that is bound at once takes the block's snapshot when it runs.
        if (transaction.inBlock() && !in.nextIs('B')) {
            client.startStatement(session);
            try {
                transaction.afterPreparing(prepared);
            } finally {
                client.endStatement();
            }
        }
        names.addStatement(name, prepared);
        justParsed = prepared;
        out.send(MessageWriter.PARSE_COMPLETE);
    }

    private Prepared prepare(String message, Lexer.Span span, List<PgType> declaredTypes) {
        String shown = shown(message);
        session.noteStatement(shown);
        client.startStatement(session);
        try {
            long bytes = bytesToParse(span);
            client.needMemory(bytes);
            // Most of that is garbage once it is parsed.
            names.weighNextStatement(
                    3L * Math.max(span.sql().length(), shown.length()) + BYTES_OF_A_STATEMENT, bytes / 3);
            Optional<SessionCommand> command = SessionCommand.parse(span.sql());
            if (command.filter(SessionCommand::endsFailure).isEmpty()) {
                transaction.checkNotFailed();
            }
            if (command.orElse(null) instanceof SessionCommand.Execute execute) {
                return new Prepared.OfSession(
                        shown, new ExecuteStatement(execute, names, session, client), declaredTypes);
            } else if (command.isPresent()) {
                return new Prepared.Command(shown, command.get(), declaredTypes, commands.fields(command.get()));
            }
            return new Prepared.OfSession(
                    shown, client.work(() -> VoidArguments.prepare(session, span.sql(), declaredTypes)), declaredTypes);
        } catch (PgException e) {
            throw inMessage(e, span);
        } finally {
            client.endStatement();
        }
    }

    private static String shown(String message) {
        return message.length() <= MAX_SHOWN
                ? message
                : message.substring(0, message.offsetByCodePoints(MAX_SHOWN, -1));
    }

    private void bind(@Nullable Prepared parsedBefore) {
        String name = in.readString();
        String statementName = in.readString();
        Prepared statement = names.statementToBind(statementName);
        if (!statement.runsInFailedTransaction()) {
            transaction.checkNotFailed();
        }
        if (session.hasCursor(name)) {
            throw new PgException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
        }
        Portal portal = names.portalToBind(name);
        names.keepPortal(name, statementName, in.remaining() + client.settings().keptBytes());
        portal.bind(
                statement, statement.equals(parsedBefore), in, client.settings().zone());
        portal.parameters.readNumbersBy(session::literalRules);
        portal.parameters.readTextAs(client.settings().state().inputStyle());
        portals.afterBinding(portal);
        out.send(MessageWriter.BIND_COMPLETE);
    }

    private void execute() throws IOException {
        Portal undescribed = toDescribe;
        toDescribe = null;
        String name = in.readString();
        if (session.hasCursor(name)) {
            throw PgException.unsupported("an Execute message for a cursor that was declared in SQL")
                    .withHint("Use FETCH.");
        }
        Portal portal = names.portal(name);
        session.noteStatement(portal.prepared().sql());
        if (undescribed != null && !undescribed.equals(portal)) {
            portals.describe(undescribed);
        }
        complete(portals.run(portal, in.readInt(), portal.equals(undescribed)));
    }

    private void describe() {
        if (concernsStatement()) {
            Prepared statement = names.statement(in.readString());
            if (!statement.fields().isEmpty()) {
                transaction.checkNotFailed();
            }
            out.parameterDescription(statement.parameterOids());
            out.rowDescription(
                    statement.fields(), new boolean[statement.fields().size()]);
        } else {
            describePortal(in.readString());
        }
    }

    private void describePortal(String name) {
        if (session.hasCursor(name)) {
            transaction.checkNotFailed();
            List<Field> fields = session.cursorFields(name);
            out.rowDescription(fields, new boolean[fields.size()]);
            return;
        }
        Portal portal = names.portal(name);
        if (portal.result() == null && !portal.prepared().fields().isEmpty() && in.nextIs('E')) {
            toDescribe = portal;
        } else {
            portals.describe(portal);
        }
    }

    private void close() {
        if (concernsStatement()) {
            names.closeStatement(in.readString());
        } else {
            String name = in.readString();
            names.closePortal(name);
            session.closeCursor(name);
        }
        out.send(MessageWriter.CLOSE_COMPLETE);
    }

    private boolean concernsStatement() {
        char kind = in.readByte();
        if (kind != 'S' && kind != 'P') {
            throw MessageReader.malformed();
        }
        return kind == 'S';
    }

    private void complete(Result.@Nullable Done done) {
        if (done != null) {
            out.commandComplete(done);
        }
    }

    private void ready() throws IOException {
        skippingToSync = false;
        toDescribe = null;
        names.endExchange();
        client.renewTimeout();
        client.settings().reportChanges(reportParameter);
        if (session.isStandby() != reportedStandby) {
            reportStandby();
        }
        session.noteIdle(transaction.status());
        out.readyForQuery(transaction.status().code);
        if (!holdsReply) {
            out.flushAndShrink();
        }
        isReady = true;
        client.startIdling();
    }

    private void reportStandby() {
        reportedStandby = session.isStandby();
        out.parameterStatus("in_hot_standby", CommandRunner.onOrOff(reportedStandby));
    }

    private static PgException forClient(Throwable failure) {
        if (failure instanceof PgException expected) {
            return expected;
        }
        if (failure instanceof StackOverflowError) {
            return new PgException(SqlState.STATEMENT_TOO_COMPLEX, "the statement is nested too deeply");
        }
        LOG.error("A statement failed unexpectedly", failure);
        return failure instanceof OutOfMemoryError
                ? new PgException(SqlState.OUT_OF_MEMORY, "out of memory")
                : new PgException(SqlState.INTERNAL_ERROR, "internal error: " + failure);
    }
}
