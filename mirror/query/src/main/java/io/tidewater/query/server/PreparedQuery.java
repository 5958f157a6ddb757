package io.tidewater.query.server;

import io.tidewater.pgwire.Field;
import io.tidewater.pgwire.PgType;
import io.tidewater.query.system.RelationNamespace;
import java.util.List;
import java.util.stream.IntStream;

/** A query as one session prepared it. Each run translates it again if a schema or a setting has changed. */
final class PreparedQuery {
    /** How its text was last read, which settled what its literals mean. */
    record Reading(
            SessionConventions.Meaning meaning, RelationNamespace namespace, Translations.Translated translated) {}

    private final String statement;
    private final String query;
    private final List<PgType> declaredTypes;
    private final List<PgType> parameterTypes;
    private final boolean readsOnlyNodeState;

    private List<Field> fields;
    private Reading reading;

    PreparedQuery(String statement, String query, List<PgType> declaredTypes, Reading reading) {
        QueryPlan plan = reading.translated().plan();
        this.reading = reading;
        this.statement = statement;
        this.query = query;
        this.declaredTypes = declaredTypes;
        List<PgType> inferred = reading.translated().literals().isEmpty() ? plan.parameterTypes() : List.of();
        parameterTypes = IntStream.range(0, Math.max(inferred.size(), declaredTypes.size()))
                .mapToObj(i -> {
                    boolean declared = i < declaredTypes.size() && declaredTypes.get(i) != PgType.UNKNOWN;
                    return declared ? declaredTypes.get(i) : i < inferred.size() ? inferred.get(i) : PgType.TEXT;
                })
                .toList();
        readsOnlyNodeState = plan.readsOnlyNodeState();

        fields = plan.fields();
    }

    /** The whole statement, which may wrap the query in COPY, EXPLAIN or DECLARE. */
    String statement() {
        return statement;
    }

    String query() {
        return query;
    }

    List<PgType> declaredTypes() {
        return declaredTypes;
    }

    List<PgType> parameterTypes() {
        return parameterTypes;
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

    boolean readsOnlyNodeState() {
        return readsOnlyNodeState;
    }

    /** As of its last run. The protocol layer refuses a result that differs from what the client was told. */
    List<Field> fields() {
        return fields;
    }

    void ranWith(List<Field> current) {
        fields = current;
    }
}
