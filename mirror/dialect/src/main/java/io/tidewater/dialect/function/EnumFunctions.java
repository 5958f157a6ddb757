package io.tidewater.dialect.function;

import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Enums, which are held as their labels and ordered by the places of those. */
final class EnumFunctions {
    private EnumFunctions() {}

    static void define(FunctionTable table) {
        table.scalar("#label_number(any, any) int4")
                .fast("list_position($0, $1)")
                .java((List<String> labels, String label) -> labels.contains(label) ? labels.indexOf(label) + 1 : null);
        table.scalar("#label(text, text[], text) text")
                .java((String text, List<String> labels, String type) -> ValueText.label(text, labels, type));
        table.scalar("enum_range(any)")
                .by(site -> Core.after(site.at(0), all(site.at(0).type())));
        table.scalar("enum_range(E, E)")
                .by(site -> site.inline(
                        "$1[coalesce(array_position($1, $2), 1) : coalesce(array_position($1, $3), cardinality($1))]",
                        all(site.at(0).type()),
                        site.at(0),
                        site.at(1)));
        table.scalar("enum_first(any)").as("(enum_range($1))[1]");
        table.scalar("enum_last(any)").as("(enum_range($1))[cardinality(enum_range($1))]");
    }

    static Expr read(Functions functions, Expr text, SqlType type) {
        return Core.relabel(
                functions.call(
                        "#label", text, Core.relabel(all(type), SqlType.TEXT.array()), Expr.text(type.toString())),
                type);
    }

    /** A label can reach a table that was created while it was being added, before the table's description has it. */
    static Expr rank(Functions functions, Expr value) {
        Expr unknown = functions.inline(
                "\"#fail\"('55000', 'the order of the label \"' || $1::text || '\" has not been mirrored')::int4",
                List.of(value));
        Expr place = functions.call("#label_number", withFormer(functions, value.type()), Choices.once(value));
        return Core.when(Core.isNull(place), unknown, place);
    }

    /** A feed keeps the old name of a label. That sorts just ahead of the new one, unless another label has taken it. */
    private static Expr withFormer(Functions functions, SqlType type) {
        List<String> present = ValueText.labels(type);
        List<String> labels = new ArrayList<>(present);
        new TreeMap<>(functions.catalog().formerLabels(type)).forEach((former, name) -> {
            if (present.contains(name) && !present.contains(former)) {
                labels.add(labels.indexOf(name), former);
            }
        });
        return new Expr.Constant(List.copyOf(labels), type.array());
    }

    private static Expr all(SqlType type) {
        if (!type.is(Kind.ENUM)) {
            throw new PgException(SqlState.UNDEFINED_FUNCTION, "this function takes an enum, not " + type.plain());
        }
        return new Expr.Constant(ValueText.labels(type), type.array());
    }
}
