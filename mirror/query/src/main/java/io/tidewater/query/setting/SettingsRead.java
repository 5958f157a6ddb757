package io.tidewater.query.setting;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import io.tidewater.base.Json;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgsql.settings.SettingDefinition;
import io.tidewater.query.session.SessionReads;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The settings that a result was computed from, such as the one that names its tenant. Rows are computed ahead, where PostgreSQL reads a
 * setting as they are fetched.
 */
public final class SettingsRead {
    /** No setting has this name, which stands for all of the application's own. */
    private static final String ALL_CUSTOM = ".";

    /** Of a longer value only a digest is kept, since nothing counts what an open result keeps alive. */
    private static final int MAX_KEPT = 64;

    private static final List<String> CHOOSERS = Stream.concat(
                    Stream.of(SessionSettings.ROLE),
                    SessionReads.SETTINGS.stream().map(SettingDefinition::name))
            .toList();

    private final SessionSettings settings;
    private final Map<String, Optional<String>> values = new ConcurrentHashMap<>(2);
    private volatile List<Optional<String>> choosers = List.of();

    public SettingsRead(SessionSettings settings) {
        this.settings = settings;
    }

    /** Any thread may call this while the statement runs. */
    public void note(String name) {
        String key = Ascii.equalsIgnoreCase(name, "is_superuser") ? SessionSettings.ROLE : Ascii.toLowerCase(name);
        if (!settings.isDerived(key)) {
            choosers = choosers.isEmpty() ? choosersNow() : choosers;
            values.computeIfAbsent(key, this::valueNow);
        }
    }

    /** It may have read any of the application's own. */
    public void noteAnyCustom() {
        note(ALL_CUSTOM);
    }

    public void noteAll(SettingsRead ofPart) {
        ofPart.values.keySet().forEach(this::note);
    }

    /** The statement has made these changes itself. */
    public void acceptChanges() {
        values.replaceAll((key, _) -> valueNow(key));
    }

    public boolean haveChanged() {
        return !values.isEmpty()
                && values.entrySet().stream().anyMatch(read -> !read.getValue().equals(valueNow(read.getKey())));
    }

    /** Whether one of those has changed that choose a position or the policies. */
    public boolean wouldReadOtherwise() {
        return !choosers.equals(choosersNow());
    }

    private List<Optional<String>> choosersNow() {
        return CHOOSERS.stream().map(this::valueNow).toList();
    }

    private Optional<String> valueNow(String key) {
        Optional<String> value = key.equals(ALL_CUSTOM)
                ? Optional.of(Json.text(new TreeMap<>(settings.customValues())))
                : settings.find(key);
        return value.map(text -> text.length() < MAX_KEPT
                ? text
                : Hashing.sha256().hashUnencodedChars(text).toString());
    }

    public void requireUnchanged() {
        if (haveChanged()) {
            throw changed();
        }
    }

    public static PgException changed() {
        return PgException.unsupported("fetching rows after a change of a setting that they may depend on")
                .withHint("Change the setting before the query starts.");
    }
}
