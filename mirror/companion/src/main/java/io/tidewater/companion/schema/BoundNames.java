package io.tidewater.companion.schema;

import io.tidewater.dialect.FunctionCatalog;
import io.tidewater.dialect.Relation;
import io.tidewater.table.schema.SourceFunction;
import java.util.List;

/** The names in a text that the source has printed. There they follow a rename, and in the text they do not. */
final class BoundNames {
    private BoundNames() {}

    static boolean haveChanged(
            SqlText text, List<Relation.Bound> inputs, List<SourceFunction.Ref> calls, FunctionCatalog functions) {
        return inputs.stream().anyMatch(BoundNames::hasChanged)
                || (!inputs.isEmpty() && hasRowOfJoin(text))
                || calls.stream()
                        .anyMatch(call -> functions
                                .find(call.oid())
                                .filter(now -> now.namespace().equals(call.namespace())
                                        && now.name().equals(call.name()))
                                .isEmpty());
    }

    /** It keeps the columns that it had at first, where its text would take those of today. */
    private static boolean hasRowOfJoin(SqlText text) {
        return text.words()
                        .filter(index -> text.at(index + 1).isSymbol(".")
                                && text.at(index + 2).isSymbol("*"))
                        .anyMatch(row -> text.words()
                                .anyMatch(alias -> text.at(alias - 1).isSymbol(")")
                                        && text.at(alias)
                                                .text()
                                                .equals(text.at(row).text())))
                && text.words().anyMatch(index -> text.isKeyword(index, "join"));
    }

    private static boolean hasChanged(Relation.Bound input) {
        return !input.then().equals(input.now())
                || input.columns().stream()
                        .anyMatch(column -> column.now()
                                .filter(now -> !now.equals(column.then()))
                                .isPresent());
    }
}
