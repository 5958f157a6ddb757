package io.tidewater.dialect.analysis;

import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Query;
import java.util.Optional;

/** The names that PostgreSQL gives to result columns without an alias. */
final class ColumnNames {
    private static final String NONE = "?column?";

    private ColumnNames() {}

    static String of(Node node) {
        return firm(node).orElseGet(() -> switch (node) {
            case Node.Cast cast -> cast.type().name();
            case Node.Case _ -> "case";
            case Node.Collate collate -> of(collate.value());
            default -> NONE;
        });
    }

    /** A name that a cast or CASE around the node leaves as it is. */
    private static Optional<String> firm(Node node) {
        return switch (node) {
            case Node.Name name -> Optional.of(name.parts().getLast());
            case Node.Star star -> Optional.of(star.qualifier().getLast());
            case Node.FieldOf field -> Optional.of(field.field());
            case Node.Call call -> Optional.of(call.name());
            case Node.Cast cast -> firm(cast.value());
            case Node.Collate collate -> firm(collate.value());
            case Node.Subscript subscript -> firm(subscript.array());
            case Node.Slice slice -> firm(slice.array());
            case Node.Case choice -> firm(choice.otherwise());
            case Node.Subquery subquery -> Optional.of(first(subquery.query()));
            case Node.Exists _ -> Optional.of("exists");
            case Node.ArrayOf _, Node.ArrayQuery _ -> Optional.of("array");
            case Node.Row _ -> Optional.of("row");
            default -> Optional.empty();
        };
    }

    private static String first(Query query) {
        return switch (query.body()) {
            case Query.Select select -> {
                Query.Target target = select.targets().getFirst();
                yield target.alias() != null
                        ? target.alias()
                        : target.value() instanceof Node.Star ? NONE : of(target.value());
            }
            case Query.Combination combination -> first(combination.left());
            case Query.Nested nested -> first(nested.query());
            case Query.Values _ -> "column1";
        };
    }
}
