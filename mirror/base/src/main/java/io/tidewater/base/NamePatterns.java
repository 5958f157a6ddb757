package io.tidewater.base;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Turns lists such as {@code orders,sales.*} into regular expressions over dotted names. */
public final class NamePatterns {
    private NamePatterns() {}

    /** For {@code schema.table}. A pattern without a schema matches in every schema. */
    public static String tables(String list) {
        return expression(list, 2);
    }

    public static boolean matchTable(String list, String schema, String name) {
        return covers(Settings.SOURCE_TABLES, list, schema + "." + name);
    }

    /** For {@code schema.table.column}. A pattern may leave out the schema, or the table too. */
    public static String columns(String list) {
        return expression(list, 3);
    }

    /** For the column's name alone, as one such pattern gives it. Empty if that would be any name. */
    public static Optional<String> columnName(String item) {
        return Optional.of(item.substring(item.lastIndexOf('.') + 1))
                .filter(name -> !name.matches("\\**"))
                .map(name -> expression(name, 1));
    }

    /** Whether the last part of a pattern has no star. */
    public static boolean isExact(String item) {
        return item.lastIndexOf('*') <= item.lastIndexOf('.');
    }

    public static List<String> items(String list) {
        return Splitter.on(',').trimResults().omitEmptyStrings().splitToList(list);
    }

    /** Whether a list of a setting matches a full name, or all that a pattern does. Only a star matches a star. */
    public static boolean covers(Setting<String> setting, String list, String item) {
        int parts = Set.of(Settings.SOURCE_EXCLUDE_COLUMNS, Settings.SOURCE_ALLOW_COLUMNS)
                        .contains(setting)
                ? 3
                : 2;
        return qualified(item, parts).matches("(?s)" + expression(list, parts));
    }

    private static String qualified(String item, int parts) {
        return "*."
                        .repeat(Math.max(
                                0, parts - Splitter.on('.').splitToList(item).size()))
                + item;
    }

    private static String expression(String list, int parts) {
        return items(list).stream()
                .map(item -> qualified(item, parts))
                .map(item -> item.replaceAll("[\\p{Punct}&&[^*_]]", "\\\\$0").replace("*", ".*"))
                .collect(Collectors.joining("|", "^(", ")$"));
    }
}
