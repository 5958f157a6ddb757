package io.tidewater.query.view;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.log.Chain;
import io.tidewater.log.ChainWriter;
import io.tidewater.log.Entry;
import io.tidewater.log.Epoch;
import io.tidewater.log.LogSlot;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the {@link OwnState} whole in each entry of a chain, so that two changes never overwrite each other. Any thread may call. */
public final class OwnObjectLog {
    private static final String CHAIN = "views";

    /** Like the users, they are the bucket's, whichever mirror that holds. */
    private static final UUID ANY_MIRROR = new UUID(0, 0);

    private static final int MAX_BYTES = 16 << 20;
    private static final int ENTRIES_KEPT = 64;
    private static final Logger LOG = LoggerFactory.getLogger(OwnObjectLog.class);

    /** An entry's payload. One without tables lacks the last three fields. */
    private record Stored(
            int nextId,
            List<OwnSchema> schemas,
            List<StoredView> views,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
            List<StoredTable> tables,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
            Map<Integer, List<StoredFile>> files,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long sealedBefore) {
        static Stored of(OwnState state) {
            OwnObjects all = state.objects();
            return new Stored(
                    all.nextId(), all.schemas(), all.views(), all.tables(), state.files(), state.sealedBefore());
        }

        OwnState state() {
            return new OwnState(
                    new OwnObjects(nextId, schemas, views, Objects.requireNonNullElse(tables, List.of())),
                    Objects.requireNonNullElse(files, Map.of()),
                    sealedBefore);
        }
    }

    private record Head(Optional<Entry> entry, OwnState state) {
        LogSlot slot() {
            return entry.map(Entry::slot).orElse(LogSlot.ZERO);
        }
    }

    private final Chain chain;

    /** A node's writers would only make each other try again. */
    private final Lock writing = new ReentrantLock(true);

    private volatile Head head = new Head(Optional.empty(), OwnState.NONE);

    public OwnObjectLog(ObjectStore store, Environment environment) {
        chain = new Chain(store, environment, CHAIN, ANY_MIRROR);
    }

    /** As last read. They are one object until they change. */
    public OwnObjects current() {
        return head.state.objects();
    }

    public OwnState state() {
        return head.state;
    }

    /**
     * Reads the newest. That takes one listing if nothing has changed.
     *
     * @throws StoreException if the store gives no answer
     */
    public void refresh() {
        if (chain.hasEntryAfter(head.slot())) {
            chain.head()
                    .ifPresent(entry -> adopt(
                            entry, Json.parse(entry.payload(), Stored.class).state()));
        }
    }

    /** For a change that adds and drops no table. */
    public void update(UnaryOperator<OwnObjects> change) {
        commit(state -> new OwnState(change.apply(state.objects()), state.files(), state.sealedBefore()));
    }

    /**
     * Stores a change to the newest state, asking again if another change came first.
     *
     * @throws StoreException if it may or may not have been stored
     */
    public void commit(UnaryOperator<OwnState> change) {
        writing.lock();
        try {
            do {
                refresh();
            } while (!offer(head, change));
        } finally {
            writing.unlock();
        }
    }

    private boolean offer(Head known, UnaryOperator<OwnState> change) {
        OwnState changed = change.apply(known.state);
        byte[] payload = Json.bytes(Stored.of(changed));
        if (payload.length > MAX_BYTES) {
            throw new PgException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the definitions of the mirror's own views and tables, with their lists of files, may take %d MB in all"
                            .formatted(MAX_BYTES >> 20));
        }
        LogSlot slot = known.slot().next();
        Optional<ChainWriter> won = chain.takeOver(known.entry, new Epoch(slot.value()), payload);
        if (won.isPresent()) {
            adopt(won.get().last(), changed);
            tidyAfter(won.get().last(), changed);
        } else if (slot.isBefore(chain.floor())) {
            // Others may have built on the entry while this node was paused. To make the change again could double its
            // rows.
            throw new StoreException("The entry's slot was deleted while it was written.", null, false);
        }
        return won.isPresent();
    }

    /** A twin keeps the loss of one object from undoing the change. Whoever takes its slot first has built on the change. */
    private void tidyAfter(Entry entry, OwnState state) {
        long slot = entry.slot().value();
        try {
            chain.takeOver(Optional.of(entry), new Epoch(slot + 1), entry.payload())
                    .ifPresent(twin -> adopt(twin.last(), state));
            if (slot > ENTRIES_KEPT && slot % ENTRIES_KEPT < 2) {
                chain.raiseFloor(new LogSlot(slot - ENTRIES_KEPT));
                var _ = chain.deleteBelowFloor();
            }
        } catch (StoreException e) {
            LOG.debug("The log of views could not be tidied", e);
        }
    }

    private synchronized void adopt(Entry entry, OwnState state) {
        if (entry.slot().isAfter(head.slot())) {
            head = new Head(Optional.of(entry), state.sharingWith(head.state));
        }
    }
}
