package io.tidewater.dialect.analysis.scope;

import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The names that a FROM clause, or a part of one, brings in.
 *
 * @param columns those that need no qualifier, in the order of {@code *}
 */
public record FromNamespace(List<Table> tables, List<NamedValue> columns) {
    public static final FromNamespace EMPTY = new FromNamespace(List.of(), List.of());

    /**
     * @param schema what may qualify its name; empty if nothing may
     * @param key the values that decide all the others; empty if none are known to
     * @param padded whether an outer join may put nulls in place of its row
     * @param scalar whether its name alone means its one column, as a function's does
     * @param fields the names in its whole row, which for a table or view no alias changes
     * @param oid gives its {@code tableoid}, if that is known
     */
    public record Table(
            String schema,
            String name,
            List<NamedValue> columns,
            List<Expr> key,
            boolean padded,
            boolean scalar,
            List<String> fields,
            Supplier<Optional<Expr>> oid) {
        /** What the table's name means as a value. */
        public Expr row() {
            if (scalar) {
                return columns.getFirst().value();
            }
            if (columns.isEmpty() || (padded && key.isEmpty())) {
                throw PgException.unsupported("a whole-row reference to \"" + name + "\"");
            }
            int[] shown = IntStream.range(0, columns.size())
                    .filter(i -> !columns.get(i).hidden())
                    .toArray();
            Expr row = Core.row(
                    Arrays.stream(shown).mapToObj(fields::get).toList(),
                    Arrays.stream(shown).mapToObj(i -> columns.get(i).value()).toList());
            return padded ? Core.ifPresent(key.getFirst(), row) : row;
        }
    }

    public static FromNamespace of(String table, List<NamedValue> columns) {
        return of(new Table("", table, columns, List.of(), false, false, NamedValue.names(columns), Optional::empty));
    }

    public static FromNamespace of(Table table) {
        return new FromNamespace(List.of(table), table.columns);
    }

    public FromNamespace plus(FromNamespace other) {
        for (Table table : other.tables) {
            if (!table.name.isEmpty() && table(table.name).isPresent()) {
                throw new PgException(
                        SqlState.DUPLICATE_ALIAS, "table name \"" + table.name + "\" specified more than once");
            }
        }
        return new FromNamespace(
                Stream.concat(tables.stream(), other.tables.stream()).toList(),
                Stream.concat(columns.stream(), other.columns.stream()).toList());
    }

    public FromNamespace padded() {
        return new FromNamespace(
                tables.stream()
                        .map(table -> new Table(
                                table.schema,
                                table.name,
                                table.columns,
                                table.key,
                                true,
                                table.scalar,
                                table.fields,
                                table.oid))
                        .toList(),
                columns);
    }

    FromNamespace refolded(UnaryOperator<Folding> change) {
        UnaryOperator<List<NamedValue>> each =
                list -> list.stream().map(column -> column.refolded(change)).toList();
        return new FromNamespace(
                tables.stream()
                        .map(table -> new Table(
                                table.schema,
                                table.name,
                                each.apply(table.columns),
                                table.key,
                                table.padded,
                                table.scalar,
                                table.fields,
                                table.oid))
                        .toList(),
                each.apply(columns));
    }

    Optional<Table> table(String name) {
        return tables.stream().filter(table -> table.name.equals(name)).findFirst();
    }

    /** The table that has a column made from the slot. */
    public Optional<Table> owner(Slot slot) {
        return tables.stream()
                .filter(table ->
                        table.columns.stream().anyMatch(column -> column.value().contains(slot::equals)))
                .findFirst();
    }

    /** The column that is made from the slot, for an error message. */
    public String describe(Slot slot) {
        return owner(slot)
                .flatMap(table -> table.columns.stream()
                        .filter(column -> column.value().contains(slot::equals))
                        .findFirst()
                        .map(column -> table.name + "." + column.name()))
                .orElse("?column?");
    }

    public static Optional<NamedValue> find(List<NamedValue> columns, String name) {
        return columns.stream().filter(column -> column.name().equals(name)).reduce((_, _) -> {
            throw new PgException(SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
        });
    }
}
