package io.tidewater.base;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Refuses settings that are each valid, but of which one would undo what another promises. */
final class SettingConflicts {
    private final Map<String, String> given;

    private SettingConflicts(Map<String, String> given) {
        this.given = given;
    }

    /** @param given the text of the settings that are not left at their defaults */
    static void refuse(Map<String, String> given) {
        var conflicts = new SettingConflicts(given);
        conflicts.checkPurging();
        conflicts.checkCaches();
    }

    private void checkPurging() {
        Setting<Duration> purge = Settings.TABLES_PURGE_WITHIN;
        // Writing files and runs again takes two thirds of that time. What they replace must be gone in the last.
        for (Setting<Duration> delay : List.of(Settings.TABLES_RETENTION, Settings.APPLY_INTERVAL)) {
            if (get(delay).compareTo(get(purge).dividedBy(3)) > 0) {
                throw keepsDeletedRows(delay, "a third");
            }
        }
        // A long feed alone is a wish to keep old rows. It conflicts only with a stated wish to be rid of them sooner.
        if (given.containsKey(purge.name())
                && get(Settings.CHANGES_RETENTION)
                                .compareTo(get(purge).dividedBy(4).multipliedBy(3))
                        > 0) {
            throw keepsDeletedRows(Settings.CHANGES_RETENTION, "three quarters");
        }
    }

    private UserError keepsDeletedRows(Setting<Duration> setting, String share) {
        return new UserError("%s would keep deleted rows past %s. The first may be at most %s of the second."
                .formatted(shown(setting), shown(Settings.TABLES_PURGE_WITHIN), share));
    }

    private void checkCaches() {
        long left = get(Settings.QUERY_HEAP).orElse(Long.MAX_VALUE);
        List<Setting<OptionalLong>> caches = List.of(Settings.QUERY_MAINTAINED_MEMORY, Settings.QUERY_RESULT_CACHE);
        for (Setting<OptionalLong> cache : caches) {
            left -= get(cache).orElse(0);
            if (left <= 0) {
                throw new UserError("%s leaves no room for queries beside %s, which lie in it."
                        .formatted(
                                shown(Settings.QUERY_HEAP),
                                String.join(
                                        ", ", caches.stream().map(this::shown).toList())));
            }
        }
    }

    private <T> T get(Setting<T> setting) {
        return setting.parse(text(setting));
    }

    private String shown(Setting<?> setting) {
        return setting.name() + " = " + text(setting);
    }

    private String text(Setting<?> setting) {
        return given.getOrDefault(setting.name(), setting.defaultText());
    }
}
