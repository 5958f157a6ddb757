package io.tidewater.postgres.facts;

import io.tidewater.postgres.connection.BareConnection;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceUrl;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Equipment;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the source's {@link Equipment}. A role that may not read the server's files asks how {@code unaccent} behaves instead. */
final class EquipmentWatch {
    private static final Logger LOG = LoggerFactory.getLogger(EquipmentWatch.class);

    /** Each look at the behaviour takes a new connection. */
    private static final Duration REST = Duration.ofMinutes(1);

    private final SourceUrl url;
    private final Fact withoutFiles = new PolledFact(Equipment.TOPIC, Equipment.QUERY);
    private final Fact withFiles = new PolledFact(Equipment.TOPIC, Equipment.QUERY_WITH_FILES);
    private Attributes asked = Attributes.NONE;
    private List<List<String>> behaviour = List.of();
    private long askedNanos;

    EquipmentWatch(SourceUrl url) {
        this.url = url;
    }

    Attributes read(SourceConnection link) {
        if (link.one(Equipment.READS_FILES, row -> row.getBoolean(1))) {
            return withFiles.read(link);
        }
        Attributes listed = withoutFiles.read(link);
        if (new Equipment(listed).version("unaccent").isEmpty()) {
            return listed;
        }
        long now = link.environment().nanoTime();
        if (!listed.equals(asked) || now - askedNanos >= REST.toNanos()) {
            asked = listed;
            askedNanos = now;
            try {
                behaviour = BareConnection.query(
                        url, link, "SET search_path = pg_catalog, pg_temp; " + Equipment.BEHAVIOUR);
            } catch (IOException | SQLException e) {
                LOG.warn("The rules of unaccent could not be tried: {}", e.toString());
            }
        }
        Map<String, String> items = new HashMap<>(listed.values());
        behaviour.forEach(row -> items.put(row.getFirst(), row.getLast()));
        return Attributes.of(items);
    }
}
