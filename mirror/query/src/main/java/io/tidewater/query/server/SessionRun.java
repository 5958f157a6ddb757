package io.tidewater.query.server;

import io.tidewater.base.Json;
import io.tidewater.query.server.SessionConventions.Meaning;
import io.tidewater.query.server.Translations.Translated;

/**
 * A run on its session's node, with what the session translated it from.
 *
 * @param database as the client named it
 * @param mayMove whether its read can still take a newer position
 */
record SessionRun(
        BoundQuery query,
        SettingChanges changes,
        SettingsRead settingsRead,
        Translated translated,
        Meaning meaning,
        String database,
        boolean mayMove) {
    String definition() {
        return Json.text(PlanDefinition.of(translated, meaning, database));
    }
}
