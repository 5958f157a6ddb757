package io.tidewater.query.forward;

import io.tidewater.base.Json;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.Translations.Translated;
import io.tidewater.query.setting.SessionConventions.Meaning;
import io.tidewater.query.setting.SettingChanges;
import io.tidewater.query.setting.SettingsRead;

/**
 * A run on its session's node, with what the session translated it from.
 *
 * @param database as the client named it
 * @param mayMove whether its read can still take a newer position
 */
public record SessionRun(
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
