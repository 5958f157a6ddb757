package io.tidewater.dialect.divide;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The table in which the parts' rows reach the rest. Its columns have types that a result and a scan hold in the same form. */
final class PartialRows {
    private static final Operation CAST = Operation.sql("carry", "CAST($0 AS $T)");

    private static final List<Operation> INTERVAL_FIELDS = Stream.of(
                    "(year($0) * 12 + month($0))",
                    "day($0)",
                    "(hour($0) * 3600000000 + minute($0) * 60000000 + microsecond($0))")
            .map(sql -> Operation.sql("interval_field", sql))
            .toList();

    private static final Operation INTERVAL = Operation.sql(
            "interval_of_fields",
            "(to_months(CAST($0 AS INTEGER)) + to_days(CAST($1 AS INTEGER)) + to_microseconds($2))");

    private final List<Expr> sent = new ArrayList<>();
    private final List<Slot> scanned = new ArrayList<>();
    private final List<Relation.Attribute> columns = new ArrayList<>();
    private final Set<Relation.Attribute> nested = new HashSet<>();
    private final Map<Expr, Projection> received = new LinkedHashMap<>();

    /** The slot in which the rest finds a value that the parts compute. */
    Slot carry(Expr value) {
        return received.computeIfAbsent(value, _ -> Projection.of(rebuilt(value)))
                .slot();
    }

    /** No schema of the source can have an empty name. */
    Relation.Table table(String name) {
        return new Relation.Table("", name, List.copyOf(columns), List.of());
    }

    /** All parts' rows, in the slots that {@link #carry} gave. */
    Plan read(Relation.Table table) {
        return Plan.Select.of(new Plan.Scan(table, List.copyOf(scanned)), List.of(), List.copyOf(received.values()));
    }

    /** What a part computes for some columns. Empty if one holds arrays or records, which cannot be sent. */
    Optional<List<Projection>> outputs(List<Relation.Attribute> wanted) {
        return wanted.stream().anyMatch(nested::contains)
                ? Optional.empty()
                : Optional.of(wanted.stream()
                        .map(column -> Projection.of(sent.get(columns.indexOf(column))))
                        .toList());
    }

    private Expr rebuilt(Expr value) {
        SqlType type = value.type();
        if (type.is(Kind.INTERVAL)) {
            List<Expr> fields = INTERVAL_FIELDS.stream()
                    .map(field -> column(Call.of(field, SqlType.INT8, value)))
                    .toList();
            return Call.of(INTERVAL, type, fields);
        }
        Expr carried = column(Call.of(CAST, carrier(type), value));
        if (type.is(Kind.ARRAY) || type.is(Kind.RECORD)) {
            nested.add(columns.getLast());
        }
        return carried.type().equals(type) ? carried : Call.of(CAST, type, carried);
    }

    private Expr column(Expr value) {
        sent.add(value);
        scanned.add(new Slot(value.type()));
        columns.add(new Relation.Attribute(sent.size(), "c" + sent.size(), value.type()));
        return scanned.getLast();
    }

    private static SqlType carrier(SqlType type) {
        if (type.engineName().equals(SqlType.INT8.engineName())) {
            return SqlType.INT8;
        }
        return type.travelsAsText() ? SqlType.TEXT : type;
    }
}
