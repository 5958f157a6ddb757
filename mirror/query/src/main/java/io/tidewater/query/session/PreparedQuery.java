package io.tidewater.query.session;

import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgwire.server.Statement;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.plan.Translations;
import io.tidewater.query.setting.SessionConventions;
import io.tidewater.query.system.RelationNamespace;
import io.tidewater.query.view.NamedObjects;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A query as one session prepared it. Each run translates it again if a schema or a setting has changed. */
public final class PreparedQuery {
    /** How its text was last read, which settled what its literals mean. */
    record Reading(
            SessionConventions.Meaning meaning, RelationNamespace namespace, Translations.Translated translated) {}

    /** See {@link Statement#parameterTypes} and {@link Statement#printedParameters}. */
    public record Parameters(List<PgType> types, Map<Integer, Field.Printed> printed) {}

    private final String statement;
    private final String query;
    private final NamedObjects named;
    private final long transaction;
    private final Parameters described;

    private List<Field> fields;
    private Reading reading;
    private List<Integer> parameterOids;
    private boolean hasRun;

    /** @param transaction the number of the one that prepares it */
    PreparedQuery(
            String statement,
            String query,
            NamedObjects named,
            List<PgType> declaredTypes,
            Reading reading,
            long transaction) {
        this.named = named;
        QueryPlan plan = reading.translated().plan();
        this.reading = reading;
        this.statement = statement;
        this.query = query;
        this.transaction = transaction;
        parameterOids = oids(declaredTypes);
        described = describe(declaredTypes, parameters(reading.translated()));
        fields = plan.fields();
    }

    public static Parameters describe(List<PgType> declared, List<SqlType> inferred) {
        List<PgType> types = new ArrayList<>();
        Map<Integer, Field.Printed> printed = new HashMap<>();
        for (int i = 0; i < Math.max(inferred.size(), declared.size()); i++) {
            if (i < declared.size() && declared.get(i) != PgType.UNKNOWN) {
                types.add(declared.get(i));
                continue;
            }
            Field field = new ResultColumn("", i < inferred.size() ? inferred.get(i) : SqlType.TEXT, -1).field();
            types.add(field.type().base());
            if (field.printed() != null) {
                printed.put(i, field.printed());
            }
        }
        return new Parameters(List.copyOf(types), Map.copyOf(printed));
    }

    /** The whole statement, which may wrap the query in COPY, EXPLAIN or DECLARE. */
    String statement() {
        return statement;
    }

    String query() {
        return query;
    }

    NamedObjects named() {
        return named;
    }

    /** With 0 for a type that is to be inferred. */
    public static List<Integer> oids(List<PgType> declaredTypes) {
        return declaredTypes.isEmpty()
                ? List.of()
                : declaredTypes.stream()
                        .map(type -> type == PgType.UNKNOWN ? 0 : type.oid())
                        .toList();
    }

    /** The types to translate it with. */
    List<Integer> parameterOids() {
        return parameterOids;
    }

    /**
     * As in PostgreSQL, parameters keep their types through later DDL. But until the query has run, those may come from
     * schemas that were already stale. Within the transaction that prepared it they must, since the source would hold locks.
     *
     * @param now the number of the present transaction
     * @return whether the new translation has inferred other types, so that it must be made again
     */
    boolean keepParameterTypes(Translations.Translated fresh, long now) {
        List<SqlType> before = parameters(reading.translated());
        List<SqlType> after = parameters(fresh);
        List<Integer> kept = new ArrayList<>(parameterOids);
        for (int i = 0; i < Math.min(before.size(), after.size()); i++) {
            SqlType old = before.get(i);
            if (old.oid() == after.get(i).oid() || SqlTypes.find(old.oid()).isEmpty()) {
                continue;
            }
            if (hasRun) {
                kept.addAll(Collections.nCopies(Math.max(i + 1 - kept.size(), 0), 0));
                kept.set(i, old.oid());
            } else if (now != transaction && !readAlike(old.kind(), after.get(i).kind())) {
                throw new PgException(
                                SqlState.FEATURE_NOT_SUPPORTED,
                                "the type of parameter $%d has changed since the statement was prepared"
                                        .formatted(i + 1))
                        .withHint("Prepare it again.");
            }
        }
        boolean changed = !kept.equals(parameterOids);
        parameterOids = List.copyOf(kept);
        return changed;
    }

    private static List<SqlType> parameters(Translations.Translated translated) {
        return translated.plan().translation().parameterTypes();
    }

    private static boolean readAlike(Kind one, Kind other) {
        return (one.isInteger() && other.isInteger())
                || Set.of(Kind.TEXT, Kind.VARCHAR).containsAll(List.of(one, other));
    }

    public Parameters parameters() {
        return described;
    }

    Reading reading() {
        return reading;
    }

    void readAgain(Reading current) {
        reading = current;
    }

    boolean isBrief() {
        return reading.translated().isBrief();
    }

    /** As its text was last read. A run may read it otherwise. */
    boolean readsOnlyNodeState() {
        return reading.translated().plan().readsOnlyNodeState();
    }

    /** Also as its text was last read. */
    boolean looksUpTypes() {
        return reading.translated().plan().looksUpTypes();
    }

    /** As of its last run. The protocol layer refuses a result that differs from what the client was told. */
    List<Field> fields() {
        return fields;
    }

    boolean hasRun() {
        return hasRun;
    }

    void ranWith(List<Field> current) {
        fields = current;
        hasRun = true;
    }
}
