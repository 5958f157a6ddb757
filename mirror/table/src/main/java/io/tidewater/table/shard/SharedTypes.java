package io.tidewater.table.shard;

import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.PgTypes;
import java.util.List;
import java.util.Optional;

/** Which of the shards' types one stored column can hold, and which of them a query may then see. */
final class SharedTypes {
    private static final List<List<ColumnType.Kind>> WIDENINGS = List.of(
            List.of(ColumnType.Kind.SMALLINT, ColumnType.Kind.INTEGER, ColumnType.Kind.BIGINT),
            List.of(ColumnType.Kind.REAL, ColumnType.Kind.DOUBLE),
            List.of(ColumnType.Kind.VARCHAR, ColumnType.Kind.TEXT));
    private static final String ENUM = "enum(";

    private SharedTypes() {}

    /** Whether the values of both have one stored form, and one meaning but for an enum's labels. */
    static boolean areKin(ColumnType one, ColumnType other) {
        return one.kind() == other.kind()
                ? one.scale() == other.scale() && withoutLabels(one).equals(withoutLabels(other))
                : WIDENINGS.stream().anyMatch(kinds -> kinds.contains(one.kind()) && kinds.contains(other.kind()));
    }

    /** Whether every value of the second is one of the first, and sorts alike there. */
    static boolean holds(ColumnType wide, ColumnType narrow) {
        if (!areKin(wide, narrow)) {
            return false;
        } else if (wide.kind() != narrow.kind()) {
            return WIDENINGS.stream()
                    .anyMatch(kinds ->
                            kinds.contains(narrow.kind()) && kinds.indexOf(wide.kind()) > kinds.indexOf(narrow.kind()));
        }
        List<String> labels = labels(narrow);
        return length(wide) >= length(narrow)
                && labels(wide).stream().filter(labels::contains).toList().equals(labels);
    }

    /** The one that holds all, if there is one. */
    static Optional<ColumnType> widest(List<ColumnType> types) {
        List<ColumnType> distinct = types.stream().distinct().toList();
        return distinct.stream()
                .filter(wide -> distinct.stream().allMatch(narrow -> holds(wide, narrow)))
                .findFirst();
    }

    /** Whether files that were written under the first cannot be read under the second. */
    static boolean isTooWide(ColumnType stored, ColumnType wanted) {
        boolean isNumber = stored.isLong() || stored.kind() == ColumnType.Kind.NUMERIC;
        return isNumber && !holds(wanted, stored);
    }

    static String name(ColumnType type) {
        return type.kind() == ColumnType.Kind.OTHER
                ? type.sourceName()
                : PgTypes.of(type).toString();
    }

    private static int length(ColumnType type) {
        return type.precision() == 0 ? Integer.MAX_VALUE : type.precision();
    }

    static String withoutLabels(ColumnType type) {
        String name = type.sourceName();
        return name.startsWith(ENUM) ? name.substring(name.lastIndexOf(") ") + 2) : name;
    }

    private static List<String> labels(ColumnType type) {
        String name = type.sourceName();
        return name.startsWith(ENUM)
                ? Lexer.tokenize(name).stream()
                        .filter(token -> token.kind() == Token.Kind.STRING)
                        .map(Token::text)
                        .toList()
                : List.of();
    }
}
