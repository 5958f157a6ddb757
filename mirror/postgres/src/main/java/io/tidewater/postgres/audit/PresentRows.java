package io.tidewater.postgres.audit;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Settings;
import io.tidewater.capture.table.RowParts;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.read.Leaf;
import io.tidewater.postgres.read.OwnerSession;
import io.tidewater.postgres.read.SourceTableReader;
import io.tidewater.postgres.read.TableChanged;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.postgres.rows.RowLimit;
import io.tidewater.postgres.rows.UnfitValueException;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.SourceTable;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads rows of the source by their keys. It connects when it is first asked. Not thread-safe. */
public final class PresentRows implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PresentRows.class);
    private static final long MAX_BYTES = 16 << 20;
    private static final Duration LOCK_PATIENCE = Duration.ofMillis(100);
    private static final Duration SILENCE = Duration.ofSeconds(30);

    /** @param writer the transaction or subtransaction that wrote it */
    public record Row(int writer, byte[] bytes) {}

    /** @param rows by key; it lacks those that are gone, and those for which there was no room */
    public record Found(VisibleTransactions snapshot, Map<List<Value>, Row> rows) {}

    private final SourceConnections links;
    private final MirrorCatalog catalog;
    private final Receipts receipts;
    private final RowLimit limit;
    private final Duration patience;
    private @Nullable OwnerSession session;

    public PresentRows(ClusterConfig config, SourceDatabase database, MirrorCatalog catalog, Receipts receipts) {
        this.links = new SourceConnections(database);
        this.catalog = catalog;
        this.receipts = receipts;
        this.limit = RowLimit.of(config);
        this.patience = config.get(Settings.SOURCE_MAX_TABLE_WAIT);
    }

    public static boolean canRead(MirroredTable table) {
        return KeyCondition.usesIndex(table);
    }

    /**
     * Empty if the table cannot be read now, or if anything but changes of single rows may have given it other values.
     *
     * @param shared the name of an exported snapshot to read at, instead of a new one
     */
    public Optional<Found> read(MirroredTable table, long leaf, Collection<List<Value>> keys, Optional<String> shared) {
        if (!catalog.files().knowsAll(List.of(leaf)) || !canRead(table)) {
            return Optional.empty();
        }
        Found found;
        try {
            found = visit(table, new Leaf(leaf, catalog.files().of(leaf), 1, 1), keys, shared);
        } catch (TableChanged | UnfitValueException | OwnerSession.Refused | DatabaseException e) {
            LOG.debug("Cannot read rows of {} by their keys", table.source(), e);
            Optional.ofNullable(session).ifPresent(OwnerSession::close);
            session = null;
            return Optional.empty();
        }
        return Optional.of(found).filter(_ -> isUnaltered(table.source()));
    }

    private Found visit(MirroredTable table, Leaf leaf, Collection<List<Value>> keys, Optional<String> shared) {
        TableSchema schema = table.schema();
        String condition = KeyCondition.matching(
                table,
                schema.keyColumnIds().stream().map(schema::indexOf).toList(),
                keys.stream()
                        .map(key ->
                                new ComparedRow(key.stream().map(Optional::of).toList()))
                        .toList());
        return session().visit(leaf, shared, LOCK_PATIENCE, visit -> {
            SourceTableReader.requireFit(visit, table.source(), leaf, condition, limit);
            Map<List<Value>, Row> rows = new HashMap<>();
            long[] bytes = {0};
            new SourceTableReader(table).readWithWriters(visit, condition, (row, writer) -> {
                if (bytes[0] < MAX_BYTES) {
                    bytes[0] += row.length();
                    rows.put(RowParts.key(schema, row.buffer(), 0), new Row(writer, row.toArray()));
                }
            });
            return new Found(visit.snapshot(), rows);
        });
    }

    private boolean isUnaltered(SourceTable known) {
        Outline now = Outline.of(receipts.link(), List.of(known)).get(known.oid());
        return now != null && now.obstacle().isEmpty() && now.damage(known).isEmpty() && !now.redefines(known);
    }

    private OwnerSession session() {
        if (session == null) {
            SourceConnection link = links.connect(SILENCE);
            link.run("SET statement_timeout = " + Math.clamp(patience.toMillis(), 1, SILENCE.toMillis()));
            session = new OwnerSession(link);
        }
        return session;
    }

    @Override
    public void close() {
        links.close();
    }
}
