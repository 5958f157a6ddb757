package io.tidewater.postgres;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.UserError;
import io.tidewater.postgres.database.ChoiceHistory;
import io.tidewater.postgres.database.Database;
import io.tidewater.postgres.database.Exclusions;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.database.RecordedChoice;
import io.tidewater.table.schema.Attributes;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Keeps a node from undoing a choice of tables and columns that was made after it had read its settings. It goes by the
 * mirror's record, since a restore takes the database's back, and by the database's for a choice that {@code postgres
 * install} has made and no node has published yet.
 */
final class StaleSettings {
    private final ClusterConfig config;

    /** The one record that this node's settings are known to be newer than. */
    private Optional<RecordedChoice> atStart = Optional.empty();

    private Optional<Attributes> installedAtStart = Optional.empty();

    StaleSettings(ClusterConfig config) {
        this.config = config;
    }

    /** @param record asked until it has once been read */
    void noteStart(Supplier<Optional<RecordedChoice>> record) {
        atStart = atStart.or(record);
    }

    /** @throws UserError if the record has since changed to other settings than this node's */
    void refuse(RecordedChoice record) {
        noteStart(() -> Optional.of(record));
        if (record.differsFrom(config) && !atStart.orElseThrow().equals(record)) {
            throw refusal();
        }
    }

    /** Asks the database until it has once answered. */
    void noteInstalled(Database database) {
        if (installedAtStart.isEmpty()) {
            try (Link link = database.connect()) {
                installedAtStart = Optional.of(ChoiceHistory.inDatabase(link).present());
            }
        }
    }

    /**
     * A database that was restored to before this node's choice has never had that, and so has not replaced it.
     *
     * @throws UserError if the database has since replaced this node's choice by another
     */
    void refuseInstalled(Link link) {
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
