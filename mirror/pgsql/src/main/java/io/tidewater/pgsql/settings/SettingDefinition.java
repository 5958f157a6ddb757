package io.tidewater.pgsql.settings;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;

/**
 * A setting that SHOW knows.
 *
 * @param reported whether the client is told of every change
 * @param check turns what a client gave into the value to keep, or throws {@link IllegalArgumentException}
 */
public record SettingDefinition(String name, String defaultValue, boolean reported, UnaryOperator<String> check) {
    public static SettingDefinition text(String name, String defaultValue) {
        return new SettingDefinition(name, defaultValue, false, value -> value);
    }

    /** Read with {@link SessionSettings#getBoolean}. */
    public static SettingDefinition bool(String name, boolean defaultValue) {
        return new SettingDefinition(
                name, defaultValue ? "on" : "off", false, value -> SettingValues.parseBoolean(value) ? "on" : "off");
    }

    /** Read with {@link SessionSettings#getLong}. */
    public static SettingDefinition integer(String name, long defaultValue, long min, long max) {
        return new SettingDefinition(name, Long.toString(defaultValue), false, value -> {
            long number = Long.parseLong(value.strip());
            checkArgument(number >= min && number <= max, "The range is %s to %s.", min, max);
            return Long.toString(number);
        });
    }

    /** Milliseconds, or a number with a unit such as {@code 30s}. Read with {@link SessionSettings#getDuration}. */
    public static SettingDefinition duration(String name, Duration defaultValue) {
        return new SettingDefinition(
                name,
                SettingValues.format(defaultValue),
                false,
                value -> SettingValues.format(SettingValues.parseDuration(value)));
    }

    /** One of some lower-case words, the first being the default. */
    public static SettingDefinition oneOf(String name, String... choices) {
        return new SettingDefinition(name, choices[0], false, value -> {
            String choice = value.toLowerCase(Locale.ROOT);
            checkArgument(List.of(choices).contains(choice), "Available values: %s.", String.join(", ", choices));
            return choice;
        });
    }

    public static SettingDefinition constant(String name, String value) {
        return new SettingDefinition(name, value, false, _ -> {
            throw unchangeable(name);
        });
    }

    static PgException unchangeable(String name) {
        return new PgException(SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"" + name + "\" cannot be changed");
    }

    public SettingDefinition asReported() {
        return new SettingDefinition(name, defaultValue, true, check);
    }
}
