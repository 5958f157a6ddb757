package io.tidewater.pgsql.settings;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.DateStyle;
import io.tidewater.pgsql.codec.InputStyle;
import io.tidewater.pgsql.codec.IntervalStyle;
import io.tidewater.pgsql.codec.OwnAbbreviations;
import io.tidewater.pgsql.codec.TimeZones;
import io.tidewater.pgsql.codec.ZoneDatabase;
import java.time.Duration;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One connection's settings, from which SHOW, {@code current_setting} and all else take them. As in PostgreSQL, names ignore case and a
 * rollback undoes SET. Not thread-safe.
 */
public final class SessionSettings {
    /** The setting behind {@code SET ROLE}. */
    public static final String ROLE = "role";

    public static final String NO_ROLE = "none";

    /** In place of an inherited value that has no form in UTF-8. No value of PostgreSQL's can equal it. */
    public static final String UNREADABLE = "\0";

    private static final Pattern CUSTOM_NAME = Pattern.compile(
            "[\\p{Alpha}_\\P{ASCII}][\\w$\\P{ASCII}]*+(?:\\.[\\p{Alpha}_\\P{ASCII}][\\w$\\P{ASCII}]*+)++");
    private static final int MAX_SETTINGS = 1000;
    private static final int MAX_VALUE_LENGTH = 10_000;

    /** For all that SET gives to the application's own settings, which may list tenants. */
    private static final int MAX_CUSTOM_CHARACTERS = 10_000_000;

    private static final int BYTES_OF_AN_ENTRY = 64;

    /** A setting whose value lives elsewhere. */
    private record Derived(Supplier<String> value, Consumer<String> change) {}
    /**
     * What is reported for a default that is still to come. Setting it resets, because that is how a pool undoes one client's
     * SET for the next. Drivers want a zone, and a DateStyle that begins with ISO.
     */
    private static final Map<String, String> PLACEHOLDERS =
            Map.of("timezone", "(inherited)", "datestyle", "ISO, (inherited)", "intervalstyle", "(inherited)");

    private final Map<String, SettingDefinition> definitions = new TreeMap<>();
    private final Map<String, String> reported = new HashMap<>();
    private final Map<String, Derived> derived = new HashMap<>();
    private final Map<String, String> startup;

    /** The settings whose inherited default is not revealed, or means nothing here. */
    private final Set<String> unknownDefaults = new HashSet<>();

    /** What RESET returns to. */
    private ImmutableMap<String, String> defaults;

    private ZoneDatabase zones = ZoneDatabase.BUILT_IN;
    private State committed;
    private State state;
    private boolean unreported = true;
    private boolean provisional;

    private CustomValues committedCustom = CustomValues.NONE;
    private CustomValues custom = CustomValues.NONE;

    /** The application's own settings that have ever been set. As in PostgreSQL, each is empty once it is reset. */
    private final Set<String> customKeys = new HashSet<>();

    private LongConsumer account = _ -> {};
    private long keyBytes;
    private long chargedBytes;

    private Function<String, Optional<RoleIdentity>> roleCheck = _ -> {
        throw PgException.unsupported("SET ROLE");
    };

    /** All values at one moment, to go back to. */
    public static final class Saved {
        private final State state;
        private final CustomValues custom;

        private Saved(State state, CustomValues custom) {
            this.state = state;
            this.custom = custom;
        }

        /** Whether nothing has been set between the two. */
        @SuppressWarnings("ReferenceEquality") // Each is one object until it changes.
        public boolean isSameAs(Saved other) {
            return state == other.state && custom == other.custom;
        }

        /** About the most that it keeps alive. */
        public long bytes() {
            return Stream.of(state.values, custom.given(), custom.lasting())
                    .flatMap(values -> values.values().stream())
                    .mapToLong(value -> (long) value.length() * Character.BYTES + BYTES_OF_AN_ENTRY)
                    .sum();
        }

        /** Whether a setting, by its name in lower case, has another value there. */
        public boolean differsFrom(Saved other, Predicate<String> among) {
            return !isSameAs(other)
                    && Stream.of(state.values, custom.given(), other.state.values, other.custom.given())
                            .flatMap(values -> values.keySet().stream())
                            .anyMatch(key -> among.test(key) && !Objects.equals(value(key), other.value(key)));
        }

        private @Nullable String value(String key) {
            return custom.given().getOrDefault(key, state.values.get(key));
        }
    }

    /**
     * The values at one moment, with the ones that every statement needs already parsed.
     *
     * @param given what SET has laid over the defaults
     * @param lasting the same without SET LOCAL
     */
    public record State(
            ImmutableMap<String, String> defaults,
            ImmutableMap<String, String> given,
            ImmutableMap<String, String> lasting,
            ImmutableMap<String, String> values,
            ZoneDatabase zones,
            ZoneId zone,
            InputStyle inputStyle,
            int extraFloatDigits,
            Duration statementTimeout,
            Duration idleInTransactionTimeout,
            TransactionMode defaultMode) {
        static State of(
                ImmutableMap<String, String> defaults,
                Map<String, String> given,
                Map<String, String> lasting,
                ZoneDatabase zones) {
            var laid = ImmutableMap.<String, String>builder().putAll(defaults).putAll(given);
            Optional<ZoneId> zone = TimeZones.ofSetting(
                    requireNonNull(given.getOrDefault("timezone", defaults.get("timezone"))), zones);
            var values = (zone.isPresent() ? laid : laid.put("timezone", Convention.UNKNOWN)).buildKeepingLast();
            BinaryOperator<String> known = (name, otherwise) ->
                    Convention.UNKNOWN.equals(values.get(name)) ? otherwise : requireNonNull(values.get(name));
            UnaryOperator<String> get = name -> requireNonNull(values.get(name));
            return new State(
                    defaults,
                    ImmutableMap.copyOf(given),
                    ImmutableMap.copyOf(lasting),
                    values,
                    zones,
                    zone.or(() -> TimeZones.ofSetting("UTC0", zones)).orElseThrow(),
                    new InputStyle(
                            dateStyle(values).order(),
                            IntervalStyle.named(known.apply("intervalstyle", "postgres")),
                            OwnAbbreviations.ofSetting(known.apply("timezone", "UTC"))),
                    Integer.parseInt(known.apply("extra_float_digits", "1")),
                    SettingValues.parseDuration(get.apply("statement_timeout")),
                    SettingValues.parseDuration(get.apply("idle_in_transaction_session_timeout")),
                    new TransactionMode(
                            TransactionMode.Isolation.parse(
                                    known.apply("default_transaction_isolation", "repeatable read")),
                            get.apply("default_transaction_read_only").equals("on")));
        }
    }

    /** @param startup values from the start-up packet */
    public SessionSettings(List<SettingDefinition> extra, Map<String, String> startup) {
        Stream.concat(StandardSettings.ALL.stream(), extra.stream()).forEach(it -> definitions.put(key(it.name()), it));
        this.startup = startup;
        startup.forEach((name, value) -> checked(name, value, DateStyle.USUAL));
        defaults = layered(Map.of(), Map.of());
        committed = state = State.of(defaults, Map.of(), Map.of(), zones);
    }

    /**
     * Takes another server's time zones, and its defaults for all that neither the start-up packet nor SET has given. A value that is not
     * valid here is not {@linkplain #known known}, and a setting that does not exist here is passed over.
     *
     * @param ofRole those of the role or the database, which beat the server's
     */
    public void inherit(Map<String, String> ofServer, Map<String, String> ofRole, ZoneDatabase ofZones) {
        zones = ofZones;
        defaults = layered(ofServer, ofRole);
        restore(state);
    }

    /** Says whether the defaults to {@link #inherit} are still to come. Until then a client learns no stand-in for them. */
    public void markProvisional(boolean awaited) {
        unreported |= provisional != awaited;
        provisional = awaited;
    }

    private boolean isStandIn(Convention convention, State at) {
        return provisional && !at.given.containsKey(key(convention.setting())) && !isOfStartup(convention.setting());
    }

    private boolean isOfStartup(String name) {
        return startup.keySet().stream().anyMatch(given -> Ascii.equalsIgnoreCase(given, name));
    }

    /** Whether the client has chosen its value. */
    public boolean isGiven(String name) {
        return custom.given().containsKey(key(name)) || state.given.containsKey(key(name)) || isOfStartup(name);
    }

    /** Whether RESET gives it a value. */
    public boolean hasDefault(String name) {
        return defaults.containsKey(key(name));
    }

    /** The mode of a transaction that began under these values. An isolation that is not known keeps its snapshot. */
    public TransactionMode defaultMode(State atBegin) {
        TransactionMode mode = rebased(atBegin).defaultMode;
        return isStandIn(Convention.ISOLATION, atBegin)
                ? new TransactionMode(TransactionMode.Isolation.REPEATABLE_READ, mode.readOnly())
                : mode;
    }

    /** As in PostgreSQL, half a DateStyle takes its other half from the server's, never from the role's. */
    private ImmutableMap<String, String> layered(Map<String, String> ofServer, Map<String, String> ofRole) {
        Map<String, String> values = new HashMap<>();
        definitions.forEach((key, definition) -> values.put(key, definition.defaultValue()));
        unknownDefaults.clear();
        ofServer.forEach((name, value) -> {
            if (value.equals(Convention.UNKNOWN)) {
                values.put(key(name), value);
                unknownDefaults.add(key(name));
            } else {
                lay(key(name), value, DateStyle.USUAL, values);
            }
        });
        DateStyle servers = dateStyle(values);
        ofRole.forEach((name, value) -> lay(key(name), value, servers, values));
        startup.forEach((name, value) -> lay(key(name), value, servers, values));
        return ImmutableMap.copyOf(values);
    }

    private void lay(String key, String value, DateStyle earlier, Map<String, String> values) {
        unknownDefaults.remove(key);
        if (value.equals(UNREADABLE)) {
            if (isKeptApart(key)) {
                values.put(key, Convention.UNKNOWN);
            }
            unknownDefaults.add(key);
        } else if (isKeptApart(key)) {
            values.put(key, value);
        } else if (definitions.containsKey(key)) {
            try {
                values.put(key, checked(key, value, earlier));
            } catch (PgException _) {
                unknownDefaults.add(key);
                Convention.of(key).ifPresent(_ -> values.put(key, Convention.UNKNOWN));
            }
        }
    }

    private static DateStyle dateStyle(Map<String, String> values) {
        String value = requireNonNull(values.get("datestyle"));
        return value.equals(Convention.UNKNOWN) ? DateStyle.USUAL : DateStyle.USUAL.with(value);
    }

    /** Adds a setting that cannot be changed, or takes the place of a constant one. */
    public void derive(String name, Supplier<String> value) {
        derive(name, value, _ -> {
            throw SettingDefinition.unchangeable(name);
        });
    }

    /** @param change may throw as a {@linkplain SettingDefinition#check check} does */
    public void derive(String name, Supplier<String> value, Consumer<String> change) {
        derived.put(key(name), new Derived(value, change));
    }

    /** If so, {@link #restore} does not undo its change. */
    public boolean isDerived(String name) {
        return derived.containsKey(key(name));
    }

    /**
     * The value for a query to compute with, which is never a stand-in.
     *
     * @throws PgException 42704 if PostgreSQL has no such setting either, and 0A000 if its value there is not known
     */
    public String known(String name) {
        String key = key(name);
        String value = find(name)
                .orElseThrow(() -> StandardSettings.isOfPostgres(key)
                        ? PgException.unsupported("reading the setting " + key)
                        : unknown(name));
        if (value.equals(Convention.UNKNOWN) && Convention.of(key).isPresent()) {
            throw Convention.of(key).orElseThrow().refusal(value);
        } else if (unknownDefaults.contains(key) && !isGiven(key)) {
            throw PgException.unsupported("reading the source's %s, which is unknown here,".formatted(key))
                    .withHint("SET it.");
        }
        return value;
    }

    /** As {@code current_setting} answers. */
    public @Nullable String known(String name, boolean missingOk) {
        return missingOk && find(name).isEmpty() && !StandardSettings.isOfPostgres(key(name)) ? null : known(name);
    }

    /**
     * The value as SHOW has it, which for a {@link Convention} may be {@link Convention#UNKNOWN}.
     *
     * @throws PgException 42704 for an unknown name
     */
    public String get(String name) {
        return find(name).orElseThrow(() -> unknown(name));
    }

    public Optional<String> find(String name) {
        String key = key(name);
        Derived elsewhere = derived.get(key);
        String value =
                elsewhere != null ? elsewhere.value.get() : custom.given().get(key);
        value = value != null ? value : state.values.get(key);
        if (value != null) {
            return Optional.of(value);
        }
        return key.equals(ROLE) ? Optional.of(NO_ROLE) : customKeys.contains(key) ? Optional.of("") : Optional.empty();
    }

    /** The one that the session has taken, or {@link #NO_ROLE}. */
    public String role() {
        String given = custom.given().get(ROLE);
        return given != null ? given : requireNonNullElse(state.values.get(ROLE), NO_ROLE);
    }

    /** What SET has given to the role and to the application's own settings. */
    public Map<String, String> customValues() {
        return Map.copyOf(custom.given());
    }

    /** In lower case, those of all that it can {@linkplain #find find}. */
    public Set<String> names() {
        return Stream.of(state.values.keySet(), derived.keySet(), customKeys, Set.of(ROLE))
                .flatMap(Set::stream)
                .collect(Collectors.toSet());
    }

    /** What the name that SET has given to the role stood for then. */
    public Optional<RoleIdentity> takenRole() {
        return custom.givenRole();
    }

    /** @param check finds the role of a name, and throws unless the session may take it */
    public void checkRolesWith(Function<String, Optional<RoleIdentity>> check) {
        roleCheck = check;
    }

    /** Applications may keep values of their own under dotted names, but a typo in ours must not pass. */
    public static boolean isCustom(String name) {
        return name.contains(".") && !key(name).startsWith("tidewater.");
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
        state.values.keySet().forEach(key -> all.put(properName(key), get(key)));
        // As in PostgreSQL.
        all.keySet().removeIf(this::isKeptApart);
        return all;
    }

    public String properName(String name) {
        SettingDefinition definition = definitions.get(key(name));
        return definition == null ? name : definition.name();
    }

    /** Sets a value, or with null resets it. A local value lasts until the transaction ends. */
    public void set(String name, @Nullable String value, boolean local) {
        if (customKeys.contains(name) || isKeptApart(key(name))) {
            setCustom(name, value, local);
            return;
        } else if (isDerived(name)) {
            setDerived(key(name), value);
            return;
        }
        Map<String, String> given = new HashMap<>(state.given);
        Map<String, String> lasting = new HashMap<>(state.lasting);
        boolean resets = value == null || value.equals(PLACEHOLDERS.get(key(name)));
        String checked = resets && defaults.containsKey(key(name))
                ? null
                : checked(name, requireNonNullElse(value, ""), dateStyle(state.values));
        given.compute(key(name), (_, _) -> checked);
        if (!local) {
            lasting.compute(key(name), (_, _) -> checked);
        }
        restore(State.of(defaults, given, lasting, zones));
    }

    private boolean isKeptApart(String key) {
        return key.equals(ROLE) || (isCustom(key) && !definitions.containsKey(key));
    }

    private void setDerived(String key, @Nullable String value) {
        if (value == null) {
            throw PgException.unsupported("resetting " + key);
        }
        try {
            requireNonNull(derived.get(key)).change.accept(value);
        } catch (IllegalArgumentException e) {
            throw invalid(key, value, e);
        }
    }

    private void setCustom(String name, @Nullable String value, boolean local) {
        String key = key(name);
        if (value != null && custom.charactersBeside(key) + value.length() > MAX_CUSTOM_CHARACTERS) {
            throw new PgException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session's own settings may have " + MAX_CUSTOM_CHARACTERS + " characters in all");
        }
        if (key.equals(ROLE)) {
            Optional<RoleIdentity> taken = Optional.ofNullable(value)
                    .filter(role -> !role.equals(NO_ROLE))
                    .flatMap(roleCheck);
            custom = custom.withRole(taken, local);
        } else if (!customKeys.contains(key)) {
            if (!CUSTOM_NAME.matcher(name).matches()) {
                throw new PgException(SqlState.INVALID_NAME, "invalid configuration parameter name \"" + name + "\"");
            } else if (defaults.size() + customKeys.size() >= MAX_SETTINGS || name.length() > MAX_VALUE_LENGTH) {
                throw new PgException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED, "a session may have " + MAX_SETTINGS + " settings");
            }
            charge(chargedBytes + key.length());
            keyBytes += key.length();
            customKeys.add(key);
        }
        CustomValues changed = custom.with(key, value, local);
        chargeFor(changed);
        custom = changed;
    }

    /** @param heap hears by how many bytes the session's own settings are about to grow, and may refuse, or have shrunk */
    public void chargeTo(LongConsumer heap) {
        account = heap;
        chargedBytes = 0;
    }

    /** About the heap that stays in use if these values are saved and then changed. */
    public long keptBytes() {
        return custom.bytes();
    }

    /** The charge does not fall within a transaction, whose savepoints may bring earlier values back. */
    private void chargeFor(CustomValues next) {
        charge(Math.max(chargedBytes, keyBytes + committedCustom.bytes() + next.bytes()));
    }

    private void charge(long bytes) {
        if (bytes != chargedBytes) {
            account.accept(bytes - chargedBytes);
            chargedBytes = bytes;
        }
    }

    /** As in PostgreSQL, the role stays. */
    public void resetAll() {
        custom = custom.only(ROLE);
        restore(State.of(defaults, Map.of(), Map.of(), zones));
    }

    public Saved save() {
        return new Saved(state, custom);
    }

    public void restore(Saved earlier) {
        custom = earlier.custom;
        restore(earlier.state);
    }

    /** All but the role and the application's own settings. It is the same object for as long as none of that changes. */
    public State state() {
        return state;
    }

    private void restore(State earlier) {
        State next = rebased(earlier);
        unreported |= !state.equals(next);
        state = next;
    }

    private State rebased(State earlier) {
        return earlier.defaults.equals(defaults) && earlier.zones.equals(zones)
                ? earlier
                : State.of(defaults, earlier.given, earlier.lasting, zones);
    }

    @SuppressWarnings("ReferenceEquality") // Nearly every transaction leaves the very same object in place.
    public void endTransaction(boolean commit) {
        if (custom != committedCustom) {
            custom = committedCustom = commit ? custom.committed() : committedCustom;
            charge(Math.min(chargedBytes, keyBytes + custom.bytes()));
        }
        if (state != committed) {
            committed = commit ? State.of(defaults, state.lasting, state.lasting, zones) : committed;
            restore(committed);
            committed = state;
        }
    }

    /** Passes on the reported settings whose values the client has not been told. */
    public void reportChanges(BiConsumer<String, String> client) {
        if (!unreported) {
            return;
        }
        unreported = false;
        definitions.forEach((key, definition) -> {
            String value = definition.reported() ? toReport(key, definition) : null;
            if (value != null && !value.equals(reported.put(key, value))) {
                client.accept(definition.name(), value);
            }
        });
    }

    /** Pools set what their first connection reported on all later ones. Drivers hang up on a value that they cannot read. */
    private String toReport(String key, SettingDefinition definition) {
        Convention convention = provisional ? Convention.of(key).orElse(null) : null;
        if (convention == Convention.DATE_STYLE && !state.given.containsKey(key)) {
            return requireNonNull(PLACEHOLDERS.get(key));
        }
        if ((convention == Convention.TIME_ZONE || convention == Convention.INTERVAL_STYLE)
                && isStandIn(convention, state)) {
            return requireNonNull(PLACEHOLDERS.get(key));
        }
        return get(key).equals(Convention.UNKNOWN) ? definition.defaultValue() : get(key);
    }

    private static String bounded(String name, String value) {
        if (value.length() > MAX_VALUE_LENGTH) {
            throw new PgException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the value for \"" + name + "\" is too long");
        }
        return value;
    }

    private String checked(String name, String given, DateStyle earlier) {
        SettingDefinition definition = definitions.get(key(name));
        if (definition == null) {
            if (isKeptApart(key(name))) {
                return given;
            }
            throw unknown(name);
        }
        String value = bounded(name, given);
        try {
            return definition
                    .check()
                    .apply(
                            switch (key(name)) {
                                case "datestyle" -> earlier.with(value).toString();
                                case "timezone" -> TimeZones.settingName(value, zones);
                                default -> value;
                            });
        } catch (IllegalArgumentException e) {
            throw invalid(definition.name(), value, e);
        }
    }

    private static PgException invalid(String name, String value, IllegalArgumentException reason) {
        var error = new PgException(
                SqlState.INVALID_PARAMETER_VALUE, "invalid value for parameter \"" + name + "\": \"" + value + "\"");
        return reason instanceof NumberFormatException || reason.getMessage() == null
                ? error
                : error.withHint(reason.getMessage());
    }

    private static PgException unknown(String name) {
        var error = new PgException(SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
        return name.contains(".")
                ? error
                : error.withHint("Only some of PostgreSQL's settings exist here. SHOW ALL lists them.");
    }

    private static String key(String name) {
        return Ascii.toLowerCase(name);
    }
}
