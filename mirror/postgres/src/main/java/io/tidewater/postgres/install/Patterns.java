package io.tidewater.postgres.install;

import com.google.common.base.Splitter;
import io.tidewater.base.Setting;
import io.tidewater.base.Settings;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Turns lists such as {@code orders,sales.*} into regular expressions over dotted names. */
final class Patterns {
    private Patterns() {}

    /** For {@code schema.table}. A pattern without a schema matches in every schema. */
    static String tables(String list) {
        return expression(list, 2);
    }

    /** For {@code schema.table.column}. A pattern may leave out the schema, or the table too. */
    static String columns(String list) {
        return expression(list, 3);
    }

    /** For the column's name alone, as one such pattern gives it. Empty if that would be any name. */
    static Optional<String> columnName(String item) {
        return Optional.of(item.substring(item.lastIndexOf('.') + 1))
                .filter(name -> !name.matches("\\**"))
                .map(name -> expression(name, 1));
    }

    /** Whether the last part of a pattern has no star. */
    static boolean isExact(String item) {
        return item.lastIndexOf('*') <= item.lastIndexOf('.');
    }

    static List<String> items(String list) {
        return Splitter.on(',').trimResults().omitEmptyStrings().splitToList(list);
    }

    /** Whether a list of a setting matches a full name, or all that a pattern does. Only a star matches a star. */
    static boolean covers(Setting<String> setting, String list, String item) {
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
