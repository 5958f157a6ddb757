package io.tidewater.pgwire.session;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import io.tidewater.pgwire.PgException;
import io.tidewater.pgwire.SqlState;
import io.tidewater.pgwire.codec.TimeZones;
import java.time.Duration;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One connection's settings. As in PostgreSQL, names ignore case and a rollback undoes SET. Not thread-safe. */
public final class SessionSettings {
    private static final int MAX_SETTINGS = 1000;
    private static final int MAX_VALUE_LENGTH = 10_000;

    private final Map<String, SettingDefinition> definitions = new TreeMap<>();
    private final Map<String, String> reported = new HashMap<>();
    private final State initial;
    private State committed;
    private State state;
    private boolean unreported = true;

    /**
     * The values at one moment, with the ones that every statement needs already parsed.
     *
     * @param lasting the values without those of SET LOCAL
     */
    public record State(
            ImmutableMap<String, String> values,
            ImmutableMap<String, String> lasting,
            ZoneId zone,
            Duration statementTimeout,
            Duration idleInTransactionTimeout,
            TransactionMode defaultMode) {
        static State of(Map<String, String> values, Map<String, String> lasting) {
            UnaryOperator<String> get = name -> requireNonNull(values.get(name));
            return new State(
                    ImmutableMap.copyOf(values),
                    ImmutableMap.copyOf(lasting),
                    TimeZones.ofSetting(get.apply("timezone")),
                    SettingValues.parseDuration(get.apply("statement_timeout")),
                    SettingValues.parseDuration(get.apply("idle_in_transaction_session_timeout")),
                    new TransactionMode(
                            TransactionMode.Isolation.parse(get.apply("default_transaction_isolation")),
                            get.apply("default_transaction_read_only").equals("on")));
        }
    }

    /** @param startup values from the start-up packet, which are also what RESET returns to */
    public SessionSettings(List<SettingDefinition> extra, Map<String, String> startup) {
        Stream.concat(StandardSettings.ALL.stream(), extra.stream()).forEach(it -> definitions.put(key(it.name()), it));
        Map<String, String> defaults = new HashMap<>();
        definitions.forEach((key, definition) -> defaults.put(key, definition.defaultValue()));
        startup.forEach((name, value) -> defaults.put(key(name), checked(name, value)));
        initial = committed = state = State.of(defaults, defaults);
    }

    /** @throws PgException 42704 for an unknown name */
    public String get(String name) {
        return find(name).orElseThrow(() -> unknown(name));
    }

    public Optional<String> find(String name) {
        return Optional.ofNullable(state.values.get(key(name)));
    }

    public boolean getBoolean(String name) {
        return get(name).equals("on");
    }

    public long getLong(String name) {
        return Long.parseLong(get(name));
    }

    public Duration getDuration(String name) {
        return SettingValues.parseDuration(get(name));
    }

    public ZoneId zone() {
        return state.zone;
    }

    /** Zero means no limit. */
    public Duration statementTimeout() {
        return state.statementTimeout;
    }

    /** Every setting by its proper name, in order. */
    public Map<String, String> all() {
        Map<String, String> all = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        state.values.forEach((key, value) -> all.put(properName(key), value));
        return all;
    }

    public String properName(String name) {
        SettingDefinition definition = definitions.get(key(name));
        return definition == null ? name : definition.name();
    }

    /** Sets a value, or with null resets it. A local value lasts until the transaction ends. */
    public void set(String name, @Nullable String value, boolean local) {
        String checked = value != null ? checked(name, value) : initial.values.get(key(name));
        if (checked == null) {
            checked = checked(name, "");
        }
        Map<String, String> values = new HashMap<>(state.values);
        Map<String, String> lasting = new HashMap<>(state.lasting);
        values.put(key(name), checked);
        if (values.size() > MAX_SETTINGS) {
            throw new PgException(SqlState.PROGRAM_LIMIT_EXCEEDED, "a session may have " + MAX_SETTINGS + " settings");
        }
        if (!local) {
            lasting.put(key(name), checked);
        }
        restore(State.of(values, lasting));
    }

    public void resetAll() {
        restore(initial);
    }

    /** An immutable copy, which is the same object for as long as nothing changes. */
    public State state() {
        return state;
    }

    public void restore(State earlier) {
        unreported |= !state.equals(earlier);
        state = earlier;
    }

    @SuppressWarnings("ReferenceEquality") // Nearly every transaction leaves the very same object in place.
    public void endTransaction(boolean commit) {
        if (state != committed) {
            committed = commit ? State.of(state.lasting, state.lasting) : committed;
            restore(committed);
        }
    }

    /** Passes on the reported settings whose values the client has not been told. */
    public void reportChanges(BiConsumer<String, String> client) {
        if (!unreported) {
            return;
        }
        unreported = false;
        definitions.forEach((key, definition) -> {
            if (definition.reported() && !get(key).equals(reported.put(key, get(key)))) {
                client.accept(definition.name(), get(key));
            }
        });
    }

    private String checked(String name, String value) {
        if (value.length() > MAX_VALUE_LENGTH) {
            throw new PgException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the value for \"" + name + "\" is too long");
        }
        SettingDefinition definition = definitions.get(key(name));
        if (definition == null) {
            // Applications may keep values of their own under dotted names, but a typo in ours must not pass.
            if (name.contains(".") && !key(name).startsWith("tidewater.")) {
                return value;
            }
            throw unknown(name);
        }
        try {
            return definition.check().apply(value);
        } catch (IllegalArgumentException e) {
            var error = new PgException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "invalid value for parameter \"" + definition.name() + "\": \"" + value + "\"");
            throw e instanceof NumberFormatException || e.getMessage() == null ? error : error.withHint(e.getMessage());
        }
    }

    private static PgException unknown(String name) {
        return new PgException(SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
    }

    private static String key(String name) {
        return Ascii.toLowerCase(name);
    }
}
