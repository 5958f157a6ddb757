package io.tidewater.pgsql.settings;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.codec.IntervalStyle;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The settings that change what a query means. A session of the mirror inherits them from the source. It may hold any
 * value, but under one that is not {@linkplain #follows followed}, a query that depends on it is refused.
 */
public enum Convention {
    TIME_ZONE("TimeZone", ".*"),
    DATE_STYLE("DateStyle", "ISO,.*"),
    INTERVAL_STYLE("IntervalStyle", ".*"),
    SEARCH_PATH("search_path", ".*"),
    ISOLATION("default_transaction_isolation", ".*"),
    ZONE_ABBREVIATIONS("timezone_abbreviations", "default"),
    FLOAT_DIGITS("extra_float_digits", "[123]"),
    BYTEA_OUTPUT("bytea_output", "hex"),
    CONFORMING_STRINGS("standard_conforming_strings", "on"),
    NULL_EQUALS("transform_null_equals", "off"),
    ARRAY_NULLS("array_nulls", "on"),
    QUOTE_ALL("quote_all_identifiers", "off"),
    TEXT_SEARCH("default_text_search_config", ".*"),
    MONEY_LOCALE("lc_monetary", "(c|posix)(\\..*)?"),
    NUMBER_LOCALE("lc_numeric", "(c|posix|en_(us|gb|au|ca|ie|nz))(\\..*)?"),
    TIME_LOCALE("lc_time", "(c|posix|en_(us|gb|ie|nz))(\\..*)?");

    /** Stands for a value that the source does not reveal, or that means nothing here. */
    public static final String UNKNOWN = "(unknown)";

    /** For a backend that honours {@link #follows}, these replace the stricter standard definitions. */
    public static final List<SettingDefinition> DEFINITIONS = List.of(
            SettingDefinition.text(DATE_STYLE.setting, "ISO, MDY").asReported(),
            SettingDefinition.oneOf(
                            INTERVAL_STYLE.setting,
                            Arrays.stream(IntervalStyle.values())
                                    .map(IntervalStyle::toString)
                                    .toArray(String[]::new))
                    .asReported(),
            SettingDefinition.text(ZONE_ABBREVIATIONS.setting, "Default"),
            SettingDefinition.integer(FLOAT_DIGITS.setting, 1, -15, 3),
            SettingDefinition.oneOf(BYTEA_OUTPUT.setting, "hex", "escape"),
            SettingDefinition.bool(CONFORMING_STRINGS.setting, true).asReported(),
            SettingDefinition.bool(NULL_EQUALS.setting, false),
            SettingDefinition.bool(ARRAY_NULLS.setting, true),
            SettingDefinition.bool(QUOTE_ALL.setting, false),
            SettingDefinition.text(TEXT_SEARCH.setting, "pg_catalog.english"),
            SettingDefinition.text(MONEY_LOCALE.setting, "C"),
            SettingDefinition.text(NUMBER_LOCALE.setting, "C"),
            SettingDefinition.text(TIME_LOCALE.setting, "C"));

    private static final Map<String, Convention> BY_SETTING =
            Maps.uniqueIndex(Arrays.asList(values()), it -> Ascii.toLowerCase(it.setting));

    private final String setting;
    private final Pattern followed;

    Convention(String setting, String followed) {
        this.setting = setting;
        this.followed = Pattern.compile(followed, Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
    }

    public String setting() {
        return setting;
    }

    public static Optional<Convention> of(String setting) {
        return Optional.ofNullable(BY_SETTING.get(Ascii.toLowerCase(setting)));
    }

    public boolean follows(String value) {
        return !value.equals(UNKNOWN) && followed.matcher(value).matches();
    }

    /** The error for a query that depends on this setting, when it has a value that is not followed. */
    public PgException refusal(String value) {
        return value.equals(UNKNOWN)
                ? PgException.unsupported(
                                "a query that depends on the source's " + setting + ", which is unknown here,")
                        .withHint("SET %s, or give this user's role a default for it at the source.".formatted(setting))
                : PgException.unsupported("this query under %s = '%s'".formatted(setting, value))
                        .withHint("SET %s to PostgreSQL's own default.".formatted(setting));
    }
}
