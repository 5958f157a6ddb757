package io.tidewater.pgsql.settings;

import io.tidewater.pgsql.type.PgType;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A statement that the server runs itself, because it concerns the session and not the data. */
public sealed interface SessionCommand {
    /** The command that a single statement is, if it is one. */
    static Optional<SessionCommand> parse(String sql) {
        return SessionCommandParser.parse(sql);
    }

    /** Whether its effect stays when a later statement of its message fails. */
    default boolean outlastsLaterError() {
        return (this instanceof End end && end.commit()) || this instanceof Prepare || this instanceof Deallocate;
    }

    /** Whether it runs in a block that has failed. */
    default boolean endsFailure() {
        return this instanceof End || this instanceof RollbackTo;
    }

    /** The characteristics that a statement names; null leaves one as it is. */
    record ModeChange(
            TransactionMode.@Nullable Isolation isolation,
            @Nullable Boolean readOnly) {
        public static final ModeChange NONE = new ModeChange(null, null);

        public ModeChange then(ModeChange later) {
            return new ModeChange(
                    later.isolation == null ? isolation : later.isolation,
                    later.readOnly == null ? readOnly : later.readOnly);
        }

        public TransactionMode applyTo(TransactionMode mode) {
            return isolation == null && readOnly == null
                    ? mode
                    : new TransactionMode(
                            isolation == null ? mode.isolation() : isolation,
                            readOnly == null ? mode.readOnly() : readOnly);
        }
    }

    record Begin(String tag, ModeChange mode) implements SessionCommand {}

    /** COMMIT or ROLLBACK, perhaps AND CHAIN. */
    record End(boolean commit, boolean chain) implements SessionCommand {}

    record Savepoint(String name) implements SessionCommand {}

    record Release(String name) implements SessionCommand {}

    record RollbackTo(String name) implements SessionCommand {}

    record SetTransaction(ModeChange mode) implements SessionCommand {}

    record SetDefaultMode(ModeChange mode) implements SessionCommand {}

    /** SET or RESET; a null value stands for the default. */
    record Assign(String tag, String name, @Nullable String value, boolean local) implements SessionCommand {}

    /** {@code SET … FROM CURRENT}. */
    record KeepCurrent(String name, boolean local) implements SessionCommand {}

    record ResetAll() implements SessionCommand {}

    record Show(String name) implements SessionCommand {}

    record ShowAll() implements SessionCommand {}

    record DiscardAll() implements SessionCommand {}

    record DiscardTemporary() implements SessionCommand {}

    /** The statement lies behind spaces, so that errors point at the right place. */
    record Prepare(String name, List<PgType> types, String statement) implements SessionCommand {}

    /** Each argument is an expression. */
    record Execute(String name, List<String> arguments) implements SessionCommand {}

    /** A null name stands for all prepared statements. */
    record Deallocate(@Nullable String name) implements SessionCommand {}

    /** A command that pools send to clear state of a kind that does not exist here. */
    record NothingToDo(String tag) implements SessionCommand {}
}
