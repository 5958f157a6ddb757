package io.tidewater.table.state;

import com.google.common.collect.Maps;
import io.tidewater.base.Environment;
import io.tidewater.log.Chain;
import io.tidewater.log.Entry;
import io.tidewater.log.LogSlot;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.schema.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;

/** The definitions of the tables at the head of the metalog, for its writer. */
public final class NewestTables {
    private static final int ENTRIES_AT_ONCE = 64;

    private NewestTables() {}

    /** The logs must {@linkplain LogFit fit}. */
    public static List<TableSchema> in(Environment environment, ObjectStore store, UUID mirror) {
        Chain metalog = Metalog.chain(store, environment, mirror);
        Optional<LogSlot> foundation = metalog.foundation().map(Entry::slot);
        MirrorState state =
                foundation.isPresent() ? MirrorState.EMPTY : new VersionReader(environment, store, mirror).poll();
        Map<Integer, TableSchema> tables = new TreeMap<>(Maps.transformValues(state.tables(), TableState::schema));
        state.pending().values().forEach(span -> follow(span.schemaChanges(), tables));
        List<Entry> entries =
                metalog.read(foundation.orElse(state.compacted().batch().next()), ENTRIES_AT_ONCE);
        for (; !entries.isEmpty(); entries = metalog.readAfter(entries.getLast(), ENTRIES_AT_ONCE)) {
            entries.forEach(entry -> follow(MetalogEntry.decode(entry.payload()).schemaChanges(), tables));
        }
        return List.copyOf(tables.values());
    }

    private static void follow(List<SchemaChange> changes, Map<Integer, TableSchema> tables) {
        for (SchemaChange change : changes) {
            if (change instanceof SchemaChange.Define define) {
                tables.put(define.tableId(), define.table());
            } else if (change instanceof SchemaChange.Drop drop) {
                tables.remove(drop.tableId());
            }
        }
    }
}
