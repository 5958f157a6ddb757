package io.tidewater.dialect.analysis;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.analysis.expression.ExpressionAnalyzer;
import io.tidewater.dialect.analysis.inline.DeclaredTypes;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Rows;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Coercion;
import io.tidewater.dialect.function.TextForms;
import io.tidewater.dialect.plan.Derivation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Query;
import io.tidewater.dialect.syntax.Source;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.Field;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Analyzes the rows that a statement writes. Who may write the table is not its concern. */
final class WriteAnalyzer {
    private final Analysis analysis;

    /** The reference to the table that loses rows. */
    private Source.@Nullable Table losing;

    private @Nullable Slot rowId;

    WriteAnalyzer(Analysis analysis) {
        this.analysis = analysis;
    }

    Rows analyze(Query.Written written) {
        Rows rows = switch (written) {
            case Query.Kept(Query query) -> analysis.queries.analyze(query, Scope.TOP);
            case Query.Inserted insert -> inserted(insert);
            case Query.Deleted delete -> deleted(delete);
        };
        rows.values().forEach(value -> TextForms.requireStoredForm(analysis.functions, value.type()));
        return rows;
    }

    static long collationOf(NamedValue column) {
        Derivation derivation = Derivation.of(column.value());
        if (derivation.strength() == Derivation.Strength.CONFLICT) {
            throw new PgException(
                    SqlState.INDETERMINATE_COLLATION,
                    "no collation was derived for column \"%s\"".formatted(column.name()));
        }
        return derivation.collation();
    }

    private Rows deleted(Query.Deleted delete) {
        losing = delete.table();
        Rows rows = analysis.queries.analyze(
                Query.of(new Query.Select(
                        false,
                        List.of(),
                        List.of(new Query.Target(Node.NULL, null)),
                        Stream.concat(Stream.of(delete.table()), delete.using().stream())
                                .toList(),
                        delete.where(),
                        List.of(),
                        null,
                        Map.of())),
                Scope.TOP);
        if (rowId == null) {
            throw notATable(delete.table());
        }
        return new Rows(rows.select(), List.of(new NamedValue("", rowId)), Sequence.NONE);
    }

    /** The scan of a table. If that is the one which loses rows, it yields their ids too, which no name refers to. */
    @SuppressWarnings("ReferenceEquality") // The condition may read the same table again.
    Plan.Scan scan(Relation.Table table, List<Slot> slots, Source.Table source) {
        if (source != losing) {
            return new Plan.Scan(table, slots);
        }
        var id = new Relation.Attribute(TableSchema.ROW_ID.id(), TableSchema.ROW_ID.name(), SqlType.INT8);
        var slot = new Slot(id.type());
        rowId = slot;
        return new Plan.Scan(
                new Relation.Table(
                        table.schema(),
                        table.name(),
                        Stream.concat(table.columns().stream(), Stream.of(id)).toList(),
                        table.primaryKey()),
                Stream.concat(slots.stream(), Stream.of(slot)).toList());
    }

    private Rows inserted(Query.Inserted insert) {
        Source.Table named = insert.table();
        if (!(analysis.catalog.relation(named.schema(), named.name()).orElse(null) instanceof Relation.Table table)) {
            throw notATable(named);
        }
        table.columns().forEach(column -> analysis.learn(column.type()));
        List<ResultColumn> all = table.columns().stream()
                .map(column -> new ResultColumn(
                        column.name(),
                        column.declared().plain(),
                        analysis.catalog
                                .origin(table, column.name())
                                .map(Field.Origin::modifier)
                                .orElse(-1)))
                .toList();
        Query query = insert.rows();
        if (query.body() instanceof Query.Values values && query.equals(Query.of(values))) {
            return listed(values, insert, all);
        }
        Rows given = analysis.queries.analyze(query, Scope.TOP);
        // A cast must meet only the rows that are left after DISTINCT and LIMIT. A bare literal takes its column's
        // type.
        Input input = new Rows(
                        given.select(),
                        given.columns().stream()
                                .map(column ->
                                        column.value().type().is(Kind.UNKNOWN) ? column.with(Expr.text("")) : column)
                                .toList(),
                        Sequence.NONE)
                .asInput(analysis.functions);
        List<NamedValue> values = Streams.zip(
                        given.columns().stream(),
                        input.names().columns().stream(),
                        (own, outer) -> own.value().type().is(Kind.UNKNOWN) ? own : outer)
                .toList();
        return Rows.of(input.plan(), List.of(), wholeRow(values, insert, all));
    }

    /** Each cell is assigned by itself, so those of a column need no common type. */
    private Rows listed(Query.Values values, Query.Inserted insert, List<ResultColumn> all) {
        if (values.rows().stream().map(List::size).distinct().count() > 1) {
            throw new PgException(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
        ExpressionAnalyzer expressions = analysis.expressions(Scope.TOP.inner(FromNamespace.EMPTY));
        List<Slot> slots = all.stream().map(column -> new Slot(column.type())).toList();
        List<List<Expr>> rows = values.rows().stream()
                .map(row -> wholeRow(
                        row.stream()
                                .map(cell -> new NamedValue("", expressions.perRow(cell, "VALUES")))
                                .toList(),
                        insert,
                        all))
                .map(row -> Streams.zip(
                                row.stream(),
                                slots.stream(),
                                (cell, slot) -> Casts.toExactly(analysis.functions, cell.value(), slot.type()))
                        .toList())
                .toList();
        return Rows.of(
                new Plan.Values(slots, rows),
                List.of(),
                Streams.zip(
                                all.stream(),
                                slots.stream(),
                                (column, slot) -> new NamedValue(column.name(), slot, column.modifier()))
                        .toList());
    }

    private List<NamedValue> wholeRow(List<NamedValue> given, Query.Inserted insert, List<ResultColumn> all) {
        List<String> targets = insert.columns().isEmpty() ? Lists.transform(all, ResultColumn::name) : insert.columns();
        if (given.size() > targets.size()) {
            throw new PgException(SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
        } else if (given.size() < insert.columns().size()) {
            throw new PgException(SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
        }
        List<NamedValue> row = new ArrayList<>();
        for (ResultColumn column : all) {
            int place = targets.indexOf(column.name());
            row.add(
                    place < 0 || place >= given.size()
                            ? new NamedValue(column.name(), Expr.nothing(column.type()), column.modifier())
                            : assigned(given.get(place), column));
        }
        return row;
    }

    private NamedValue assigned(NamedValue given, ResultColumn column) {
        if (!Coercion.isAssignable(given.value().type(), column.type())) {
            throw new PgException(
                            SqlState.DATATYPE_MISMATCH,
                            "column \"%s\" is of type %s but expression is of type %s"
                                    .formatted(
                                            column.name(),
                                            column.type(),
                                            given.value().type().plain()))
                    .withHint("You will need to rewrite or cast the expression.");
        }
        // A modifier is that of the value's own type.
        boolean hasType = given.value().type().plain().equals(column.type());
        return new DeclaredTypes(analysis).assign(hasType ? given : new NamedValue("", given.value()), column);
    }

    private static PgException notATable(Source.Table named) {
        return new PgException(SqlState.UNDEFINED_TABLE, "table \"%s\" does not exist".formatted(named.name()))
                .at(named.offset());
    }
}
