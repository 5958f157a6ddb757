package io.tidewater.query.table;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import io.tidewater.engine.Failures;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import io.tidewater.objects.StoreException;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.query.view.Draft;
import io.tidewater.query.view.Origins;
import io.tidewater.query.view.OwnObjectLog;
import io.tidewater.query.view.OwnSchema;
import io.tidewater.query.view.OwnState;
import io.tidewater.query.view.StoredFile;
import io.tidewater.query.view.StoredTable;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.split.TableParts;
import io.tidewater.table.access.Grants;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of the mirror's own tables, as all sessions of a node share them. */
public final class TableFiles {
    /** The other cores are left to queries, among them those whose rows are being written. */
    static final int ENCODERS = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);

    private static final int PARALLEL_READS = 32;
    private static final Logger LOG = LoggerFactory.getLogger(TableFiles.class);
    private static final Executor ENCODING = Executors.newFixedThreadPool(
            ENCODERS, Thread.ofPlatform().name("encoding-", 0).daemon().factory());

    private record Contents(StoredTable table, List<StoredFile> files) {}

    private final ObjectStore store;
    private final OwnObjectLog log;
    private final Environment environment;
    private final long quota;
    private final long sessionQuota;
    private final long nodeQuota;
    private final AtomicLong temporaryBytes = new AtomicLong();

    /** Results are kept by the identity of these. */
    private final LoadingCache<Contents, TableParts> parts = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(50_000)
            .<Contents, TableParts>weigher((contents, _) -> 10 + contents.files.size())
            .build(contents ->
                    TableParts.of(contents.table.schema(), Lists.transform(contents.files, StoredFile::described)));

    public TableFiles(NodeContext context, ObjectStore store, OwnObjectLog log) {
        this.store = store;
        this.log = log;
        environment = context.environment();
        quota = context.get(Settings.TABLES_SCHEMA_QUOTA);
        sessionQuota = context.get(Settings.COMPANION_TEMP_SIZE);
        nodeQuota = LongMath.saturatedMultiply(sessionQuota, context.get(Settings.COMPANION_TEMP_SESSIONS));
    }

    Environment environment() {
        return environment;
    }

    /** What scans read. */
    public TableParts partsOf(StoredTable table, OwnState state) {
        if (!table.populated()) {
            throw new PgException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "materialized view \"%s\" has not been populated"
                                    .formatted(table.name().name()))
                    .withHint("Use the REFRESH MATERIALIZED VIEW command.");
        }
        return parts.get(new Contents(table, state.filesOf(table)));
    }

    /** Writers cannot agree on these, so they draw them. A commit that meets a twin fails. */
    public int newStorage() {
        return (int) environment.newId().getLeastSignificantBits() | Integer.MIN_VALUE;
    }

    long newNumber() {
        return environment.newId().getLeastSignificantBits() << (StoredFile.ROW_BITS + 2) >>> (StoredFile.ROW_BITS + 2);
    }

    CompletableFuture<StoredFile> store(StoredTable table, Supplier<EncodedFile> encoding, long number) {
        return CompletableFuture.supplyAsync(encoding, ENCODING)
                .thenApplyAsync(
                        file -> {
                            // A clock that is behind must not make a file that is sealed out at once.
                            long millis = Math.max(
                                    environment.now().toEpochMilli(),
                                    log.state().sealedBefore());
                            String key = table.isTemporary()
                                    ? LocalFiles.PREFIX + environment.newId()
                                    : StoredFile.newKey(millis, environment.newId());
                            Retries.createOwn(environment, store, key, file.bytes());
                            return StoredFile.of(file.storedAs(key), number);
                        },
                        environment.io());
    }

    Iterator<RowBlock> read(StoredFile stored, List<Column> columns) {
        DataFile file = stored.described();
        ByteSource bytes = ByteSource.of(
                reading(() -> ByteSource.of(environment, store, file).read(0, file.length())), 0);
        return Iterators.transform(
                reading(() -> FileIndex.read(file, bytes)).rowGroups().iterator(),
                group -> reading(() -> group.read(bytes, columns)));
    }

    private static <T> T reading(Supplier<T> work) {
        try {
            return ReadException.translating(_ -> ReadException.Reason.EXPIRED, work);
        } catch (ReadException e) {
            throw Failures.of(e);
        }
    }

    /** For a file that no record has ever named. */
    void discard(StoredFile file) {
        environment.io().execute(() -> {
            try {
                store.delete(file.key());
            } catch (StoreException e) {
                LOG.debug("{} is left to the sweep", file.key(), e);
            }
        });
    }

    /** Throws if a schema's tables may not take so many bytes. */
    public void requireRoom(String schema, long bytes) {
        if (bytes > quota) {
            throw new PgException(
                            SqlState.DISK_FULL,
                            "the tables of schema \"%s\" would take more than its quota of %d MB"
                                    .formatted(schema, quota >> 20))
                    .withHint("Drop or truncate tables, or raise the setting %s."
                            .formatted(Settings.TABLES_SCHEMA_QUOTA.name()));
        }
    }

    /**
     * Stores a change to the newest state, and then merges the small files of the tables that it has written.
     *
     * @throws StoreException if it may or may not have been stored
     */
    public void commit(UnaryOperator<OwnState> change) {
        List<StoredTable> grown = new ArrayList<>();
        log.commit(before -> {
            OwnState after = change.apply(before);
            grown.clear();
            after.objects().tables().stream()
                    .filter(table -> !after.filesOf(table).equals(before.filesOf(table)))
                    .forEach(grown::add);
            for (OwnSchema schema : after.objects().schemas()) {
                if (after.bytesIn(schema.name()) > before.bytesIn(schema.name())) {
                    requireRoom(schema.name(), after.bytesIn(schema.name()));
                }
            }
            return unlessSealed(before, after);
        });
        try {
            grown.forEach(table -> mergeSmallFiles(
                    table, log::state, merge -> log.commit(before -> unlessSealed(before, merge.apply(before)))));
        } catch (PgException | StoreException e) {
            LOG.debug("Small files are left to the next write", e);
        }
    }

    private static OwnState unlessSealed(OwnState before, OwnState after) {
        if (Sets.difference(after.keys(), before.keys()).stream()
                .anyMatch(key -> StoredFile.millisOf(key) < before.sealedBefore())) {
            throw new PgException(SqlState.SNAPSHOT_TOO_OLD, "this transaction wrote its first rows too long ago")
                    .withHint("Commit within twice the setting tables.retention.");
        }
        return after;
    }

    /** In the writer's own time, since a merge that went on behind it could make its next {@code DELETE} fail. */
    public void mergeSmallFiles(StoredTable table, Supplier<OwnState> state, Consumer<UnaryOperator<OwnState>> change) {
        while (true) {
            List<StoredFile> inputs = SmallFiles.toMerge(state.get().filesOf(table));
            if (inputs.isEmpty()) {
                return;
            }
            try (var writer = new TableWriter(this, table, _ -> {}, () -> {})) {
                List<Column> columns = table.schema().sourceColumns();
                for (List<StoredFile> wave : Lists.partition(inputs, PARALLEL_READS)) {
                    environment
                            .inParallel(wave, file -> read(file, columns))
                            .forEach(blocks -> blocks.forEachRemaining(
                                    block -> writer.add(block.columns(), UnaryOperator.identity())));
                }
                List<StoredFile> merged = writer.finish();
                change.accept(before -> {
                    var draft = new Draft(before.objects(), before, Grants.OWNER);
                    draft.rewrite(table, inputs, merged, Origins.NONE);
                    return draft.result();
                });
                if (merged.size() >= inputs.size()) {
                    return;
                }
            }
        }
    }

    /** Counts a file towards the node's limit, until it is discarded. */
    public void noteTemporary(StoredFile file) {
        temporaryBytes.addAndGet(file.bytes());
    }

    public void discardTemporary(StoredFile file) {
        temporaryBytes.addAndGet(-file.bytes());
        discard(file);
    }

    /** Throws if a session whose temporary files take so much may not add more. */
    public void requireTemporaryRoom(long ownBytes, long moreBytes) {
        if (ownBytes + moreBytes > sessionQuota || temporaryBytes.get() + moreBytes > nodeQuota) {
            throw new PgException(
                            SqlState.DISK_FULL,
                            "a session's temporary tables may take %d MB, and all on this node %d MB"
                                    .formatted(sessionQuota >> 20, nodeQuota >> 20))
                    .withHint("Drop or truncate some, or raise the setting companion.temp_size.");
        }
    }
}
