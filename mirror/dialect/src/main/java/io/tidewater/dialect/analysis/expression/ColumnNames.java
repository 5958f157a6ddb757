package io.tidewater.dialect.analysis.expression;

import io.tidewater.dialect.syntax.Node;
import java.util.Optional;

/** The names that PostgreSQL gives to result columns without an alias. */
public record ColumnNames(ExpressionAnalyzer expressions) {
    private static final String NONE = "?column?";

    public String of(Node node) {
        return firm(node).orElseGet(() -> switch (node) {
            case Node.Cast cast -> cast.type().name();
            case Node.Case _ -> "case";
            case Node.Collate collate -> of(collate.value());
            case Node.Subscript subscript -> of(subscript.array());
            case Node.Slice slice -> of(slice.array());
            default -> NONE;
        });
    }

    /** A name that a cast or CASE around the node leaves as it is. */
    private Optional<String> firm(Node node) {
        return switch (node) {
            case Node.Name name -> Optional.of(name.parts().getLast());
            case Node.Star star -> Optional.of(star.qualifier().getLast());
            case Node.FieldOf field -> Optional.of(field.field());
            case Node.Call call -> Optional.of(call.bareName());
            case Node.Cast cast -> firm(cast.value());
            case Node.Collate collate -> firm(collate.value());
            case Node.Subscript subscript -> firm(subscript.array());
            case Node.Slice slice -> firm(slice.array());
            case Node.Case choice -> firm(choice.otherwise());
            case Node.Subquery subquery -> Optional.of(expressions.firstColumn(subquery.query()));
            case Node.Exists _ -> Optional.of("exists");
            case Node.ArrayOf _, Node.ArrayQuery _ -> Optional.of("array");
            case Node.Row _ -> Optional.of("row");
            default -> Optional.empty();
        };
    }
}
