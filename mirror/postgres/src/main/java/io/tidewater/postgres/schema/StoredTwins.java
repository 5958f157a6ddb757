package io.tidewater.postgres.schema;

import io.tidewater.postgres.connection.Twins;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ColumnType.Kind;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/** Releases up to 0.5.1 stored both of a character's {@link Twins} as one, so their text is served only once it has been compared. */
public final class StoredTwins {
    public static final String TOPIC = "twins";

    private static final String REFUSED = "refused";
    private static final Set<Kind> WITH_TEXT = EnumSet.of(Kind.TEXT, Kind.VARCHAR, Kind.JSON, Kind.OTHER);

    private StoredTwins() {}

    /**
     * For a database that can have twins. It commits with the transaction in hand, and does nothing the second time.
     *
     * @param hasEarlierRows whether the tables were copied before capture last resumed
     */
    public static void doubtOnce(MirrorCatalog catalog, boolean hasEarlierRows) {
        if (catalog.database().get(TOPIC + "." + REFUSED).isPresent()) {
            return;
        }
        for (MirroredTable table : catalog.tables()) {
            if (hasEarlierRows
                    && table.schema().sourceColumns().stream()
                            .anyMatch(column -> WITH_TEXT.contains(column.type().kind()))) {
                catalog.doubt(table, Set.copyOf(table.source().leaves()));
            }
        }
        catalog.learn(new Notice.Learned(TOPIC, Attributes.of(Map.of(REFUSED, "true"))));
    }
}
