package io.tidewater.pgwire.server;

import io.tidewater.pgsql.lexer.LiteralRules;
import io.tidewater.pgsql.settings.TransactionMode;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import java.util.List;
import java.util.Optional;

/**
 * One connection's state in a {@link Backend}. All calls but {@link #cancel} come from the connection's
 * thread, and may block. Any of them may throw {@link PgException}.
 *
 * <p>Every {@link Statement#execute} lies between one {@link #begin} and one {@link #commit} or {@link #rollback},
 * whether or not the client sent BEGIN. After an error the server rolls back at once, and itself refuses statements
 * until the block ends.
 */
public interface Session extends AutoCloseable {
    /**
     * Parses one statement, which has no trailing semicolon. May be called outside a transaction.
     *
     * @param declaredTypes the client's types for the first parameters, {@link PgType#UNKNOWN} where it gave none
     */
    Statement prepare(String sql, List<PgType> declaredTypes);

    /** Throws 42601 if that is all that {@link #prepare} could make of the statement, whatever ran before it. */
    default void checkSyntax(String sql) {}

    /** Asked only for a statement with a literal that depends on them. May be called outside a transaction. */
    default LiteralRules literalRules() {
        return LiteralRules.USUAL;
    }

    /** Waits until the settings have the defaults that they inherit. May be called outside a transaction. */
    default void settleDefaults() {}

    /** A message has come that parses, binds or runs statements. That is when they start. */
    default void noteMessage() {}

    /** The last message parses or runs this statement, which the server may answer by itself. */
    default void noteStatement(String sql) {}

    /** All that the client has asked is done. */
    default void noteIdle(TransactionStatus status) {}

    /** A transaction starts with the last message, which may be long before {@link #begin}. */
    default void noteTransaction() {}

    /** Returns what undoes all that the session keeps from now on, should the client roll back to here. */
    default Runnable savepoint() {
        return () -> {};
    }

    /** Forgets all that outlives a transaction, for {@code DISCARD ALL}. */
    default void discard() {}

    default boolean hasTemporaryTables() {
        return false;
    }

    /** As part of the transaction. */
    default void dropTemporaryTables() {}

    /** Called just before a transaction's first statement runs, when its isolation can no longer change. */
    void begin(TransactionMode.Isolation isolation);

    /** What may take long before {@link #commit}. It can be cancelled as a statement can, and if it throws, a rollback follows. */
    default Optional<Runnable> workBeforeCommit() {
        return Optional.empty();
    }

    /** Ends the transaction even if it throws: no rollback follows. */
    void commit();

    void rollback();

    /**
     * Whether transactions here never write, so that savepoints need no help from the session. The server then
     * accepts them, and delays {@link #rollback} after an error while one could still be returned to.
     */
    default boolean neverWrites() {
        return false;
    }

    /** Whether clients that look for a writable server should pass this one by. */
    default boolean isStandby() {
        return neverWrites();
    }

    /** The columns of a cursor that the session declared in SQL, or none. Clients describe one as they do a portal. */
    default List<Field> cursorFields(String name) {
        return List.of();
    }

    default boolean hasCursor(String name) {
        return false;
    }

    /** Does nothing if there is none. */
    default void closeCursor(String name) {}

    /**
     * Wakes the running statement, from another thread, on a cancel request or timeout. {@link Client#checkCancelled}
     * throws from then on. Must not block.
     */
    default void cancel() {}

    /** Called once, after any open transaction has been rolled back. */
    @Override
    default void close() {}
}
