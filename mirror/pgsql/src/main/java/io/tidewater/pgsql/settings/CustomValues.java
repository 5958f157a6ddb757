package io.tidewater.pgsql.settings;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What SET has given to the role and to an application's own settings. A pool changes these for every transaction, and
 * nothing is derived from them, so they are kept apart from the rest.
 *
 * @param lasting the same without SET LOCAL
 * @param givenRole what the given name of a role stood for when it was set
 */
record CustomValues(
        Map<String, String> given,
        Map<String, String> lasting,
        Optional<RoleIdentity> givenRole,
        Optional<RoleIdentity> lastingRole) {
    private static final long BYTES_OF_AN_ENTRY = 80;

    static final CustomValues NONE = new CustomValues(Map.of(), Map.of(), Optional.empty(), Optional.empty());

    /** @param value null for the default */
    CustomValues with(String key, @Nullable String value, boolean local) {
        return new CustomValues(
                with(given, key, value), local ? lasting : with(lasting, key, value), givenRole, lastingRole);
    }

    CustomValues withRole(Optional<RoleIdentity> role, boolean local) {
        return new CustomValues(given, lasting, role, local ? lastingRole : role);
    }

    /** With one setting left as it is, and all others reset. */
    CustomValues only(String key) {
        return new CustomValues(
                with(Map.of(), key, given.get(key)), with(Map.of(), key, lasting.get(key)), givenRole, lastingRole);
    }

    /** Of all values but one, before or after a commit, whichever has more. */
    long charactersBeside(String key) {
        return Math.max(charactersBeside(key, given), charactersBeside(key, lasting));
    }

    private static long charactersBeside(String key, Map<String, String> values) {
        long characters = -values.getOrDefault(key, "").length();
        for (String value : values.values()) {
            characters += value.length();
        }
        return characters;
    }

    /** About the heap that they take. */
    long bytes() {
        return bytes(given) + bytes(lasting);
    }

    private static long bytes(Map<String, String> values) {
        return BYTES_OF_AN_ENTRY * values.size() + charactersBeside("", values);
    }

    CustomValues committed() {
        return new CustomValues(lasting, lasting, lastingRole, lastingRole);
    }

    private static Map<String, String> with(Map<String, String> values, String key, @Nullable String value) {
        Map<String, String> changed = new HashMap<>(values);
        changed.compute(key, (_, _) -> value);
        return changed;
    }
}
