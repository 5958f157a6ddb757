package io.tidewater.query.session;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.tidewater.companion.TemporaryRelation;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.system.CatalogRows;
import io.tidewater.query.table.TableFiles;
import io.tidewater.query.view.Draft;
import io.tidewater.query.view.OwnObjects;
import io.tidewater.query.view.OwnRelation;
import io.tidewater.query.view.OwnSchema;
import io.tidewater.query.view.OwnState;
import io.tidewater.query.view.StoredColumn;
import io.tidewater.query.view.StoredFile;
import io.tidewater.query.view.StoredTable;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.Rights;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Those of a session's temporary tables that are files of its node, in step with its transactions. One that a statement needs in the
 * companion {@linkplain #move moves there} for good.
 */
public final class TemporaryTables {
    /** The catalog's ids for them then follow those of the companion's. */
    private static final int FIRST_ID = 386_000_000;

    private static final int BYTES_OF_AN_ENTRY = 2048;
    private static final OwnState NONE = new OwnState(
            new OwnObjects(
                    FIRST_ID,
                    List.of(new OwnSchema(0, StoredTable.TEMPORARY, Optional.empty(), Optional.empty())),
                    List.of(),
                    List.of()),
            Map.of(),
            0);

    private record Union(OwnState lasting, OwnState temporary, OwnState both) {}

    private final TableFiles files;
    private final Client client;

    /** Those that are stored, also if no table has them any more. */
    private final Set<StoredFile> stored = new HashSet<>();

    /** The roles that have created them, by {@link StoredTable#storage}. */
    private final Map<Integer, String> creators = new HashMap<>();

    private OwnState committed = NONE;
    private OwnState state = NONE;
    private Union union = new Union(OwnState.NONE, NONE, OwnState.NONE);
    private Runnable release = () -> {};
    private Optional<String> mover = Optional.empty();

    TemporaryTables(TableFiles files, Client client) {
        this.files = files;
        this.client = client;
    }

    public List<StoredTable> all() {
        return state.objects().tables();
    }

    public boolean has(String name) {
        return Iterables.any(all(), table -> table.name().name().equals(name));
    }

    /** Its objects are the same ones until those of either change. */
    @SuppressWarnings("ReferenceEquality") // Each is one object until it changes.
    OwnState addedTo(OwnState lasting) {
        if (all().isEmpty()) {
            return lasting;
        } else if (union.lasting != lasting || union.temporary != state) {
            OwnObjects own = lasting.objects();
            Map<Integer, List<StoredFile>> rows = new HashMap<>(lasting.files());
            all().forEach(table -> rows.put(table.storage(), state.filesOf(table)));
            var objects = new OwnObjects(
                    own.nextId(),
                    own.schemas(),
                    own.views(),
                    ImmutableList.copyOf(Iterables.concat(own.tables(), all())));
            union = new Union(lasting, state, new OwnState(objects, rows, 0).sharingWith(union.both));
        }
        return union.both;
    }

    /** Its rules have no say on roles. See {@link #requireUse}. */
    Draft draft() {
        return new Draft(NONE.objects(), state, Grants.OWNER);
    }

    void change(Consumer<Draft> edit) {
        Draft draft = draft();
        edit.accept(draft);
        adopt(draft.result());
        all().forEach(table -> files.mergeSmallFiles(table, () -> state, merging -> adopt(merging.apply(state))));
    }

    private void adopt(OwnState changed) {
        changed.files()
                .values()
                .forEach(list -> list.stream().filter(stored::add).forEach(files::noteTemporary));
        Runnable charged = client.keep(
                "this temporary table",
                (long) BYTES_OF_AN_ENTRY * (changed.objects().tables().size() + stored.size()));
        release.run();
        release = charged;
        state = changed.sharingWith(state);
        all().forEach(table -> creators.putIfAbsent(table.storage(), role()));
    }

    private String role() {
        String role = client.settings().role();
        return role.equals(SessionSettings.NO_ROLE) ? client.user() : role;
    }

    /** As in PostgreSQL, a table is closed to a role that lacks its creator's privileges. */
    void requireUse(StoredTable table, Rights rights) {
        String creator = creators.get(table.storage());
        if (table.isTemporary()
                && mover.isEmpty()
                && creator != null
                && !creator.equals(role())
                && !rights.hasPrivilegesOf(creator)) {
            throw new PgException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied for table " + table.name().name());
        }
    }

    /** Throws if its files may not grow by so much. A dropped table keeps its room until the transaction ends. */
    void requireRoom(long bytes) {
        files.requireTemporaryRoom(StoredFile.bytesOf(List.copyOf(stored)), bytes);
    }

    /** Runs the steps of a table's move on behalf of its creator, whatever the session's role is now. */
    public void move(StoredTable table, Runnable steps) {
        mover = Optional.ofNullable(creators.get(table.storage()));
        try {
            steps.run();
        } finally {
            mover = Optional.empty();
        }
    }

    public Optional<String> mover() {
        return mover;
    }

    /** Drops one whose rows the companion is about to take, as part of the transaction. */
    public void drop(StoredTable table) {
        change(draft -> draft.drop(OwnRelation.Sort.TABLE, List.of(table.name()), false, false));
    }

    /** For the catalog. */
    Stream<TemporaryRelation> described() {
        return all().stream().map(table -> {
            Map<Integer, TemporaryRelation.Column> columns = new HashMap<>();
            for (StoredColumn column : table.columns()) {
                var declared = new ResultColumn(
                        column.name(), SqlType.of(column.type()).plain(), column.modifier());
                columns.put(columns.size() + 1, new TemporaryRelation.Column(declared, column.notNull(), false));
            }
            return new TemporaryRelation(CatalogRows.oidOf(table), table.name().name(), 'r', columns, Optional.empty());
        });
    }

    /** Returns what undoes the changes from now on. */
    public Runnable savepoint() {
        OwnState saved = state;
        return () -> state = saved;
    }

    /** As part of the transaction. */
    void dropAll() {
        state = NONE;
    }

    /** @param isRead whether a cursor is still open, which may be reading files that no table has */
    void endTransaction(boolean commit, boolean isRead) {
        committed = commit ? state : committed;
        state = committed;
        if (!isRead && !(stored.isEmpty() && creators.isEmpty())) {
            Set<String> kept = state.keys();
            for (StoredFile file : List.copyOf(stored)) {
                if (!kept.contains(file.key())) {
                    stored.remove(file);
                    files.discardTemporary(file);
                }
            }
            creators.keySet().retainAll(all().stream().map(StoredTable::storage).collect(Collectors.toSet()));
            if (all().isEmpty()) {
                release.run();
                release = () -> {};
            }
        }
    }

    /** It can still be used. */
    void close() {
        dropAll();
        endTransaction(true, false);
    }
}
