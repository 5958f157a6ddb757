package io.tidewater.query.server;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.settings.SessionSettings;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The settings that a result was computed from, such as the one that names its tenant. Rows are computed ahead, where PostgreSQL reads a
 * setting as they are fetched.
 */
final class SettingsRead {
    private final SessionSettings settings;
    private final Set<String> names = ConcurrentHashMap.newKeySet(2);
    private SessionSettings.Saved values;
    private boolean anyCustom;

    SettingsRead(SessionSettings settings) {
        this.settings = settings;
        values = settings.save();
    }

    /** Any thread may call this. */
    void note(String name) {
        names.add(Ascii.equalsIgnoreCase(name, "is_superuser") ? SessionSettings.ROLE : Ascii.toLowerCase(name));
    }

    /** It may have read any of the application's own. */
    void noteAnyCustom() {
        anyCustom = true;
    }

    void noteAll(SettingsRead ofPart) {
        names.addAll(ofPart.names);
    }

    /** The statement has made these changes itself. */
    void acceptChanges() {
        values = settings.save();
    }

    boolean haveChanged() {
        return (anyCustom || !names.isEmpty())
                && values.differsFrom(
                        settings.save(), name -> names.contains(name) || (anyCustom && SessionSettings.isCustom(name)));
    }

    /** Whether one of those has changed that choose a position or the policies. */
    boolean wouldReadOtherwise() {
        return values.differsFrom(
                settings.save(), name -> name.startsWith("tidewater.") || name.equals(SessionSettings.ROLE));
    }

    void requireUnchanged() {
        if (haveChanged()) {
            throw changed();
        }
    }

    static PgException changed() {
        return PgException.unsupported("fetching rows after a change of a setting that they may depend on")
                .withHint("Change the setting before the query starts.");
    }
}
