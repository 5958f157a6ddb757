package io.tidewater.postgres.stream;

import static java.util.Objects.requireNonNull;

import io.tidewater.postgres.copy.Copier;
import io.tidewater.postgres.tables.Catalog;
import io.tidewater.postgres.tables.MirroredTable;
import io.tidewater.postgres.tables.Outlet;
import io.tidewater.postgres.tables.UnfitValueException;
import io.tidewater.table.row.Operation;
import io.tidewater.table.row.RowWriter;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Sends each event inside a transaction where it belongs: to the mirror, to the copy of its table, or nowhere. */
public final class ChangeDecoder {
    private final Catalog catalog;
    private final Outlet outlet;
    private final Copier copier;
    private final LongConsumer announce;
    private final Map<Long, Relation> relations = new HashMap<>();
    private final Map<Long, RowEvents> decoders = new HashMap<>();
    private final RowEvents.Scratch scratch = new RowEvents.Scratch();
    private final RowEvents.Changes toMirror;
    private final RowEvents.Changes toCopy;
    private long catalogRevision = -1;

    private int transaction;
    private long startOfCommit;
    private boolean alreadyPublished;

    /** @param announce asks for a fresh description of the table with an oid */
    public ChangeDecoder(Catalog catalog, Outlet outlet, Copier copier, LongConsumer announce) {
        this.catalog = catalog;
        this.outlet = outlet;
        this.copier = copier;
        this.announce = announce;
        this.toMirror = (table, operation, row) -> outlet.row(table, operation, row.buffer(), 0, row.length());
        this.toCopy = (_, operation, row) -> hold(operation, row);
    }

    /** @param published whether the mirror has this transaction, so that only a resumed copy still needs it */
    public void begin(int id, long commitStart, boolean published) {
        transaction = id;
        startOfCommit = commitStart;
        alreadyPublished = published;
    }

    public void relation(Message message) {
        Relation relation = Relation.read(message);
        relations.put(relation.oid(), relation);
        decoders.remove(relation.oid());
    }

    public void row(char type, Message message) {
        Long leaf = message.readOid();
        MirroredTable table = catalog.ownerOf(leaf);
        if (table == null || !wants(table)) {
            return;
        }
        try {
            RowEvents events = decoderOf(leaf, table);
            if (events == null || !events.decode(type, message, catalog.isPending(table) ? toCopy : toMirror)) {
                announce.accept(table.source().oid());
                catalog.copyAgain(table, "a change does not fit what the mirror knows of it");
            }
        } catch (UnfitValueException e) {
            catalog.holdAsText(table, e);
        }
    }

    public void truncate(Message message) {
        int count = message.readInt();
        message.readByte(); // CASCADE and RESTART IDENTITY, whose effects are listed anyway.
        Set<Long> leaves = new LinkedHashSet<>();
        for (int i = 0; i < count; i++) {
            leaves.add(message.readOid());
        }
        for (MirroredTable table : leaves.stream()
                .map(catalog::ownerOf)
                .filter(Objects::nonNull)
                .distinct()
                .toList()) {
            if (!wants(table)) {
                continue;
            }
            if (!leaves.containsAll(table.source().leaves())) {
                catalog.copyAgain(table, "a partition was truncated");
            } else if (catalog.isPending(table)) {
                copier.hold(transaction, null, new byte[0], 0);
            } else {
                outlet.truncate(table);
            }
        }
    }

    private boolean wants(MirroredTable table) {
        return catalog.isPending(table) ? copier.holds(table, startOfCommit) : !alreadyPublished;
    }

    private boolean hold(Operation operation, RowWriter row) {
        copier.hold(transaction, operation, row.buffer(), row.length());
        return true;
    }

    private @Nullable RowEvents decoderOf(Long leaf, MirroredTable table) {
        if (catalogRevision != catalog.revision()) {
            catalogRevision = catalog.revision();
            decoders.clear();
        }
        RowEvents known = decoders.get(leaf);
        if (known != null) {
            return known;
        }
        requireNonNull(relations.get(leaf))
                .cellsOf(table.source())
                .ifPresent(cells -> decoders.put(leaf, new RowEvents(table, cells, scratch)));
        return decoders.get(leaf);
    }
}
