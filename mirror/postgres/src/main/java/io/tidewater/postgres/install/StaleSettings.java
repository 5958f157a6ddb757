package io.tidewater.postgres.install;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.table.schema.Attributes;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Keeps a node from undoing a choice of tables and columns that was made after it had read its settings. It goes by the
 * mirror's record, since a restore takes the database's back, and by the database's for a choice that {@code postgres
 * install} has made and no node has published yet.
 */
public final class StaleSettings {
    private final ClusterConfig config;

    /** The one record that this node's settings are known to be newer than. */
    private Optional<RecordedChoice> atStart = Optional.empty();

    private Optional<Attributes> installedAtStart = Optional.empty();

    public StaleSettings(ClusterConfig config) {
        this.config = config;
    }

    /** @param record asked until it has once been read */
    public void noteStart(Supplier<Optional<RecordedChoice>> record) {
        atStart = atStart.or(record);
    }

    /** @throws UserError if the record has since changed to other settings than this node's */
    public void refuse(RecordedChoice record) {
        noteStart(() -> Optional.of(record));
        if (record.differsFrom(config) && !atStart.orElseThrow().equals(record)) {
            throw refusal();
        }
    }

    /** Asks the database until it has once answered. */
    public void noteInstalled(SourceDatabase database) {
        if (installedAtStart.isEmpty()) {
            try (SourceConnection link = database.connect()) {
                installedAtStart = Optional.of(ChoiceHistory.inDatabase(link).present());
            }
        }
    }

    /**
     * A database that was restored to before this node's choice has never had that, and so has not replaced it.
     *
     * @throws UserError if the database has since replaced this node's choice by another
     */
    public void refuseInstalled(SourceConnection link) {
        ChoiceHistory history = ChoiceHistory.inDatabase(link);
        Attributes own = Exclusions.choice(config);
        if (!history.present().equals(own)
                && !history.present().equals(installedAtStart.orElseThrow())
                && history.all().contains(own)) {
            throw refusal();
        }
    }

    private static UserError refusal() {
        return new UserError(
                "The choice of tables and columns has changed since this node started, and its own settings would undo that. Restart it with the cluster's present file.");
    }
}
