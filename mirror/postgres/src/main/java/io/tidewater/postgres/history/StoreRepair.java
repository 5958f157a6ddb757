package io.tidewater.postgres.history;

import com.google.common.collect.Comparators;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.base.Position;
import io.tidewater.capture.ResumeRequest;
import io.tidewater.log.Chain;
import io.tidewater.log.Entry;
import io.tidewater.log.Epoch;
import io.tidewater.log.LogSlot;
import io.tidewater.objects.ObjectStore;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.Salvage;
import io.tidewater.table.access.AccessStore;
import io.tidewater.table.access.Grants;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.state.LogFit;
import io.tidewater.table.state.Progress;
import io.tidewater.table.state.TableState;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a store whose parts are of different times ready for a new copy. Only the holder of the slot's lease may use it. */
public final class StoreRepair {
    private static final Logger LOG = LoggerFactory.getLogger(StoreRepair.class);

    private final Environment environment;
    private final ObjectStore store;
    private final UUID mirror;
    private final CatalogStore catalogs;
    private final Chain metalog;
    private boolean logsFit;

    public StoreRepair(Environment environment, ObjectStore store, UUID mirror, CatalogStore catalogs) {
        this.environment = environment;
        this.store = store;
        this.mirror = mirror;
        this.catalogs = catalogs;
        metalog = Metalog.chain(store, environment, mirror);
    }

    /**
     * Begins the metalog again if the logs do not fit. It looks once in a process's life, since a restore restarts every node.
     *
     * @throws ResumeRequest if the metalog has a new head
     */
    public void fitLogs() {
        Optional<Entry> head = metalog.head();
        // Its writer may have stopped before it raised the floor.
        head.filter(Entry::isFoundation).map(Entry::slot).ifPresent(metalog::raiseFloor);
        if (logsFit) {
            return;
        }
        Optional<LogFit.Misfit> misfit = new LogFit(environment, store, mirror).misfit();
        if (misfit.isPresent()) {
            LOG.warn(
                    "The logs in the store do not fit each other, so the mirror begins again. {}",
                    misfit.get().reason());
            found(head, misfit.get());
            throw new ResumeRequest("the metalog has been begun again");
        }
        logsFit = true;
    }

    /** Restored users may be newer than the catalog, and a grant must not come to mean another table. */
    public MirrorCatalog.Stored pastGrants(MirrorCatalog.Stored catalog) {
        try {
            return Salvage.pastId(
                    catalog,
                    new AccessStore(store, environment)
                            .refresh().users().stream()
                                    .flatMap(user -> Stream.of(
                                            user.grants().tables(),
                                            user.grants().feeds()))
                                    .flatMap(selection -> selection.tableIds().stream())
                                    .filter(id -> !Grants.OWN_IDS.contains(id))
                                    .reduce(0, Math::max));
        } catch (UncheckedIOException _) {
            return catalog; // A damaged list admits nobody.
        }
    }

    /** The entry starts after position 0, so nobody can take it for the sequel of what they hold. Its tables await their copy. */
    private void found(Optional<Entry> head, LogFit.Misfit misfit) {
        MetalogEntry last =
                head.map(entry -> MetalogEntry.decode(entry.payload())).orElse(MetalogEntry.EMPTY);
        Progress reached = misfit.reached();
        Watermark end = reached.position().isAfter(last.through()) ? reached.head() : last.head();
        Position position = end.position();
        MirrorCatalog.Stored catalog = catalogs.newest()
                .map(found -> Salvage.fromAnotherTime(found.orCopiedThrough(0)))
                .orElseGet(() -> Salvage.fromMirror(
                        misfit.state().tables().values().stream()
                                .map(TableState::schema)
                                .toList(),
                        misfit.state().database()));
        String key = catalogs.stage(position.value(), catalog);
        catalogs.ensureStored(key);
        List<SchemaChange> changes = new ArrayList<>();
        changes.add(new SchemaChange.OfDatabase(position, AttributeChange.replacingAll(catalog.database())));
        for (MirroredTable table : catalog.tables()) {
            changes.add(new SchemaChange.Define(position, table.schema()));
            changes.add(new SchemaChange.Copying(position, table.id(), true));
        }
        var cursor = new SourceCursor(
                last.cursor().map(SourceCursor::identity).orElse(""),
                position,
                0,
                Json.text(Bookmark.ofFoundation(last.cursor().map(Bookmark::of), key)));
        var entry = new MetalogEntry(
                Position.ZERO,
                end,
                end,
                Optional.of(cursor),
                Math.max(last.totalRows(), reached.totalRows()),
                changes,
                List.of(),
                List.of());
        LogSlot taken = Comparators.max(head.map(Entry::slot).orElse(LogSlot.ZERO), reached.batch());
        Epoch epoch = Comparators.max(head.map(Entry::epoch).orElse(Epoch.ZERO), reached.captureEpoch());
        var _ = metalog.found(Comparators.max(taken, new LogSlot(1)).next(), epoch.next(), entry.encode());
    }
}
