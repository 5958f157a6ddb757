package io.tidewater.query.companion;

import io.tidewater.companion.CompanionSession;
import io.tidewater.companion.schema.Declined;
import io.tidewater.companion.schema.SqlText;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.EncodedValues;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Result;
import io.tidewater.pgwire.server.Statement;
import io.tidewater.query.plan.DataErrors;
import io.tidewater.query.session.Command;
import io.tidewater.query.session.SessionStatement;
import io.tidewater.table.schema.SourceServer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a session's statements go to the companion: those that use a temporary table, those that the dialect
 * cannot translate, and those that fail on a value which PostgreSQL may skip.
 * No refusal is got around that way, since the companion gets its rows through the dialect too.
 */
public final class CompanionRouting {
    /** The dialect follows this version. Under a later one, what it takes for a mistake may be none. */
    private static final int DIALECT_VERSION = 15;

    private static final Set<SqlState> MISTAKES = Set.of(
            SqlState.SYNTAX_ERROR,
            SqlState.UNDEFINED_FUNCTION,
            SqlState.CANNOT_COERCE,
            SqlState.DATETIME_FIELD_OVERFLOW,
            SqlState.INVALID_PARAMETER_VALUE);

    /** The class of cancels, time-outs and shutdowns. */
    private static final String INTERVENTIONS = "57";

    private final boolean isOn;
    private final CompanionSession session;
    private final CompanionStatements statements;
    private final TemporaryNames temporaryNames;
    private final Supplier<Optional<SourceServer>> source;

    public CompanionRouting(
            boolean isOn,
            CompanionSession session,
            CompanionStatements statements,
            TemporaryNames temporaryNames,
            Supplier<Optional<SourceServer>> source) {
        this.isOn = isOn;
        this.session = session;
        this.statements = statements;
        this.temporaryNames = temporaryNames;
        this.source = source;
    }

    public Statement prepare(String sql, List<PgType> declaredTypes, Supplier<Statement> inMirror) {
        try {
            return route(sql, declaredTypes, inMirror);
        } catch (PgException e) {
            if (!isOn || !mayRunLater(sql, e)) {
                throw e;
            }
            return SessionStatement.withoutQuery(
                    SessionStatement.Kind.COPY,
                    declaredTypes,
                    List::of,
                    () -> route(sql, List.of(), inMirror).execute(new EncodedValues()));
        }
    }

    private Statement route(String sql, List<PgType> declaredTypes, Supplier<Statement> inMirror) {
        if (!isOn) {
            return inMirror.get();
        } else if (temporaryNames.occurIn(sql, declaredTypes)) {
            if (temporaryNames.writesLastingTable(sql)) {
                throw fromCompanionsTable(inMirror);
            }
            var routed = new Routed(sql, declaredTypes, null, null);
            routed.withoutTemporaries =
                    session.useIn(SqlText.of(sql)).writes() ? null : () -> prepare(sql, declaredTypes, inMirror);
            return routed;
        }
        try {
            return new Routed(sql, declaredTypes, inMirror.get(), null);
        } catch (PgException e) {
            if (writesTemporaryTable(sql, e) || (mayBeAnswered(e) && temporaryNames.areWrittenBy(sql))) {
                return new Routed(sql, declaredTypes, null, null);
            } else if (mayBeAnswered(e) && !temporaryNames.writesLastingTable(sql)) {
                return new Routed(sql, declaredTypes, null, e);
            }
            throw e;
        }
    }

    /** The companion can change nothing that lasts. What the mirror has against the table itself comes first. */
    private static PgException fromCompanionsTable(Supplier<Statement> inMirror) {
        try {
            var _ = inMirror.get();
        } catch (PgException e) {
            if (e.state() != SqlState.UNDEFINED_TABLE) {
                return e;
            }
        }
        return PgException.unsupported("writing a lasting table from a temporary one that the companion holds")
                .withHint("Give the temporary table no constraint, index or UPDATE, which move it there.");
    }

    /** PostgreSQL looks up the tables of these commands only when they run, by when a temporary one may have been created. */
    private static boolean mayRunLater(String sql, PgException error) {
        return (error.state() == SqlState.UNDEFINED_TABLE || error.state() == SqlState.READ_ONLY_SQL_TRANSACTION)
                && SqlText.of(sql).isKeyword(0, "copy", "truncate", "alter", "drop");
    }

    /** @param refusal what the dialect's parser makes of a statement that has others before or after it */
    public void checkSyntax(String sql, PgException refusal) {
        if (!isOn || !(mayBeAnswered(refusal) || refusal.state() == SqlState.READ_ONLY_SQL_TRANSACTION)) {
            throw refusal;
        }
        try {
            statements.checkSyntax(sql);
        } catch (Declined e) {
            throw explained(e, writesTemporaryTable(sql, refusal) ? null : refusal);
        }
    }

    private boolean writesTemporaryTable(String sql, PgException refusal) {
        return (refusal.state() == SqlState.READ_ONLY_SQL_TRANSACTION
                        || refusal.state() == SqlState.FEATURE_NOT_SUPPORTED
                        || refusal.state() == SqlState.PROGRAM_LIMIT_EXCEEDED)
                && temporaryNames.areWrittenBy(sql);
    }

    private boolean mayBeAnswered(PgException error) {
        return error.state() == SqlState.FEATURE_NOT_SUPPORTED
                || (MISTAKES.contains(error.state())
                        && source.get()
                                .filter(server -> server.version() > DIALECT_VERSION)
                                .isPresent());
    }

    private static PgException explained(Declined declined, @Nullable PgException refusal) {
        if (refusal == null) {
            return new PgException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "temporary tables need the companion, which cannot run this statement, since "
                            + declined.getMessage(),
                    declined);
        }
        String reason = "The companion cannot answer either, since %s.".formatted(declined.getMessage());
        return refusal.withDetail(refusal.detail() == null ? reason : refusal.detail() + " " + reason);
    }

    private static <T> T explaining(@Nullable PgException refusal, Supplier<T> step) {
        try {
            return step.get();
        } catch (Declined e) {
            throw explained(e, refusal);
        } catch (PgException e) {
            if (refusal == null
                    || e.state() != SqlState.FEATURE_NOT_SUPPORTED
                    || e.detail() != null
                    || e.getMessage().equals(refusal.getMessage())) {
                throw e;
            }
            throw e.withDetail(
                    "The statement went to the companion for this reason: %s.".formatted(refusal.getMessage()));
        }
    }

    /** Each run chooses again, since a value can bring a refusal, and a new temporary table can hide a mirrored one. */
    private final class Routed implements Statement {
        private final String sql;
        private final List<PgType> declaredTypes;
        private final @Nullable Statement inMirror;
        private final @Nullable PgException refusal;
        private final Statement first;
        private Statement last;

        /** For a read that was prepared with a temporary table, prepares it for when its names no longer mean one. */
        private @Nullable Supplier<Statement> withoutTemporaries;

        Routed(String sql, List<PgType> declaredTypes, @Nullable Statement inMirror, @Nullable PgException refusal) {
            this.sql = sql;
            this.declaredTypes = declaredTypes;
            this.inMirror = inMirror;
            this.refusal = refusal;
            first = inMirror != null
                    ? inMirror
                    : explaining(refusal, () -> statements.prepare(sql, declaredTypes, refusal));
            last = first;
        }

        @Override
        public Result execute(Values parameters) {
            last = first;
            if (withoutTemporaries != null && !temporaryNames.occurIn(sql, declaredTypes)) {
                return explaining(
                        null,
                        () -> runAs(Objects.requireNonNull(withoutTemporaries).get(), parameters));
            } else if (inMirror == null) {
                return explaining(refusal, () -> first.execute(parameters));
            } else if (temporaryNames.occurIn(sql, declaredTypes)) {
                if (temporaryNames.writesLastingTable(sql)) {
                    throw fromCompanionsTable(() -> inMirror);
                }
                return explaining(null, () -> inCompanion(parameters, null));
            }
            try {
                return inMirror.execute(parameters);
            } catch (PgException e) {
                if (writesTemporaryTable(sql, e)) {
                    return explaining(null, () -> inCompanion(parameters, null));
                } else if (mayBeAnswered(e) && Command.parse(sql).queryInside().isPresent()) {
                    return explaining(e, () -> inCompanion(parameters, e));
                } else if (DataErrors.isDoubted(e)) {
                    return despite(e, parameters);
                }
                throw e;
            }
        }

        /** The mirror's error stands unless the companion has an answer. */
        private Result despite(PgException error, Values parameters) {
            try {
                return inCompanion(parameters, error);
            } catch (Declined _) {
                throw error;
            } catch (PgException e) {
                throw e.code().startsWith(INTERVENTIONS) ? e : error;
            }
        }

        private Result inCompanion(Values parameters, @Nullable PgException reason) {
            return runAs(statements.prepare(sql, declaredTypes, reason), parameters);
        }

        private Result runAs(Statement other, Values parameters) {
            if (!other.parameterTypes().equals(first.parameterTypes())) {
                throw new Declined("its parameters have other types there");
            }
            last = other;
            return other.execute(parameters);
        }

        @Override
        public List<Field> fields() {
            return last.fields();
        }

        @Override
        public List<PgType> parameterTypes() {
            return first.parameterTypes();
        }

        @Override
        public Map<Integer, Field.Printed> printedParameters() {
            return first.printedParameters();
        }

        @Override
        public boolean sharesPlan() {
            return inMirror != null && inMirror.sharesPlan();
        }

        @Override
        public boolean isQuery() {
            return first.isQuery();
        }

        @Override
        public boolean hasOwnColumns() {
            return first.hasOwnColumns();
        }

        @Override
        public boolean startsWhenBound() {
            return first.startsWhenBound();
        }

        @Override
        public void fixSnapshot() {
            first.fixSnapshot();
        }
    }
}
