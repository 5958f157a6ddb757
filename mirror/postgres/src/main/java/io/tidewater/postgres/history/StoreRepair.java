package io.tidewater.postgres.history;

import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.base.Position;
import io.tidewater.base.UserError;
import io.tidewater.capture.ResumeRequest;
import io.tidewater.objects.ObjectStore;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.Salvage;
import io.tidewater.table.access.AccessStore;
import io.tidewater.table.access.Grants;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.state.LogFit;
import io.tidewater.table.state.Progress;
import io.tidewater.table.state.TableState;
import java.io.UncheckedIOException;
import java.util.UUID;
import java.util.stream.Stream;

/** Makes a store whose parts are of different times ready for a new copy. Only the holder of the slot's lease may use it. */
public final class StoreRepair {

    private final Environment environment;
    private final ObjectStore store;
    private final UUID mirror;
    private final CatalogStore catalogs;
    private boolean logsFit;

    public StoreRepair(Environment environment, ObjectStore store, UUID mirror, CatalogStore catalogs) {
        this.environment = environment;
        this.store = store;
        this.mirror = mirror;
        this.catalogs = catalogs;
    }

    /**
     * Begins the metalog again if the logs do not fit. It looks once in a process's life, since a restore restarts every node.
     *
     * @throws ResumeRequest if the metalog has a new head
     */
    public void fitLogs() {
        var logs = new LogFit(environment, store, mirror);
        if (logsFit) {
            logs.finishFoundation();
        } else if (logs.mend(this::foundation)) {
            throw new ResumeRequest("the metalog has been begun again");
        }
        logsFit = true;
    }

    /** Restored users may be newer than the catalog, and a grant must not come to mean another table. */
    public MirrorCatalog.Stored pastGrants(MirrorCatalog.Stored catalog, SourceScope source) {
        try {
            return Salvage.pastId(
                    catalog,
                    new AccessStore(store, environment)
                            .refresh().users().stream()
                                    .flatMap(user -> Stream.of(
                                            user.grants().tables(),
                                            user.grants().feeds()))
                                    .flatMap(selection -> selection.tableIds().stream())
                                    .filter(id -> !Grants.OWN_IDS.contains(id) && source.hasId(id))
                                    .reduce(0, Math::max));
        } catch (UncheckedIOException _) {
            return catalog; // A damaged list admits nobody.
        }
    }

    private LogFit.Foundation foundation(LogFit.Misfit misfit, MetalogEntry last) {
        Progress reached = misfit.reached();
        if (!last.head().sources().isEmpty() || !reached.head().sources().isEmpty()) {
            throw new UserError(
                    "The logs in the store do not fit each other, and a mirror of several sources cannot begin again by itself. Restore the whole bucket to one moment, or make a new mirror. "
                            + misfit.reason());
        }
        Watermark end = reached.position().isAfter(last.through()) ? reached.head() : last.head();
        Position position = end.position();
        MirrorCatalog.Stored catalog = catalogs.newest()
                .map(found -> Salvage.fromAnotherTime(found.orCopiedThrough(0)))
                .orElseGet(() -> Salvage.fromMirror(
                        misfit.state().tables().values().stream()
                                .map(TableState::schema)
                                .toList(),
                        misfit.state().database()));
        String key = catalogs.stage(position.value(), MirrorCatalog.Frozen.of(catalog));
        catalogs.ensureStored(key);
        var cursor = new SourceCursor(
                last.cursor().map(SourceCursor::identity).orElse(""),
                position,
                0,
                Json.text(Bookmark.ofFoundation(last.cursor().map(Bookmark::of), key)));
        return new LogFit.Foundation(
                end,
                cursor,
                catalog.database(),
                catalog.tables().stream().map(MirroredTable::schema).toList());
    }
}
