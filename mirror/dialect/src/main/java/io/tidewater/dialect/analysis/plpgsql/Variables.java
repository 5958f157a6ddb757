package io.tidewater.dialect.analysis.plpgsql;

import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;

/** What the variables of a body in PL/pgSQL hold at one place. */
record Variables(Map<String, NamedValue> byName) {
    static final Variables NONE = new Variables(Map.of());

    /** Stands for a record whose columns are not known, as when they depend on the path that was taken. */
    static final Slot SHAPELESS = new Slot(SqlType.TEXT);

    Variables with(NamedValue variable) {
        Map<String, NamedValue> all = new HashMap<>(byName);
        all.put(variable.name(), variable);
        return new Variables(all);
    }

    List<NamedValue> all() {
        return List.copyOf(byName.values());
    }

    /** @param choice makes one value of those that the paths have, given in the same order */
    static Variables whereMeeting(List<Variables> paths, Function<List<Expr>, Expr> choice) {
        Map<String, NamedValue> all = new HashMap<>(paths.getFirst().byName);
        all.replaceAll((name, variable) -> variable.with(chosen(
                paths.stream()
                        .map(path ->
                                Objects.requireNonNull(path.byName.get(name)).value())
                        .toList(),
                choice)));
        return new Variables(all);
    }

    private static Expr chosen(List<Expr> values, Function<List<Expr>, Expr> choice) {
        Expr first = values.getFirst();
        if (values.stream().allMatch(first::equals)) {
            return first;
        } else if (values.contains(SHAPELESS)
                || values.stream().anyMatch(value -> !shape(value.type()).equals(shape(first.type())))) {
            return SHAPELESS;
        } else if (!values.stream().allMatch(value -> value.isCallOf(Core.ROW))) {
            return choice.apply(values);
        }
        List<SqlType.Field> fields = first.type().members();
        return Core.row(
                fields.stream().map(SqlType.Field::name).toList(),
                IntStream.range(0, fields.size())
                        .mapToObj(i -> chosen(
                                values.stream()
                                        .map(row -> row.children().get(i))
                                        .toList(),
                                choice))
                        .toList());
    }

    private static List<Object> shape(SqlType type) {
        return List.of(
                type.oid(),
                type.members().stream()
                        .map(field -> List.of(field.name(), shape(field.type())))
                        .toList());
    }
}
