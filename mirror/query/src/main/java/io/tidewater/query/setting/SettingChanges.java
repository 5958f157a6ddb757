package io.tidewater.query.setting;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.settings.SessionSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one statement's calls of {@code set_config} ask for. They are computed before it runs, and may be so again, but must
 * take effect only if it has a row.
 */
public final class SettingChanges {
    private record Change(String name, @Nullable String value, boolean local) {}

    private final SessionSettings settings;
    private final List<Change> changes = new ArrayList<>();

    public SettingChanges(SessionSettings settings) {
        this.settings = settings;
    }

    /** Returns the value that the setting will have. */
    public String add(String name, @Nullable String value, boolean local) {
        if (settings.isDerived(name)) {
            throw PgException.unsupported("changing %s in this statement".formatted(name))
                    .withHint("Use SET.");
        }
        changes.add(new Change(name, value, local));
        return asIfApplied(() -> settings.known(name));
    }

    public <T> T asIfApplied(Supplier<T> reader) {
        if (changes.isEmpty()) {
            return reader.get();
        }
        SessionSettings.Saved before = settings.save();
        try {
            make();
            return reader.get();
        } finally {
            settings.restore(before);
        }
    }

    public boolean isEmpty() {
        return changes.isEmpty();
    }

    public void apply() {
        make();
        changes.clear();
    }

    private void make() {
        changes.forEach(change -> settings.set(change.name, change.value, change.local));
    }
}
