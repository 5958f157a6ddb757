package io.tidewater.query.view;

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
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the {@link OwnObjects} whole in each entry of a chain, so that two changes never overwrite each other. Any thread may call. */
public final class OwnObjectLog {
    private static final String CHAIN = "views";

    /** Like the users, they are the bucket's, whichever mirror that holds. */
    private static final UUID ANY_MIRROR = new UUID(0, 0);

    private static final int MAX_BYTES = 16 << 20;
    private static final int ENTRIES_KEPT = 64;
    private static final Logger LOG = LoggerFactory.getLogger(OwnObjectLog.class);

    private record Head(Optional<Entry> entry, OwnObjects objects) {
        LogSlot slot() {
            return entry.map(Entry::slot).orElse(LogSlot.ZERO);
        }
    }

    private final Chain chain;
    private volatile Head head = new Head(Optional.empty(), OwnObjects.NONE);

    public OwnObjectLog(ObjectStore store, Environment environment) {
        chain = new Chain(store, environment, CHAIN, ANY_MIRROR);
    }

    /** As last read. They are one object until they change. */
    public OwnObjects current() {
        return head.objects;
    }

    /**
     * Reads the newest. That takes one listing if nothing has changed.
     *
     * @throws StoreException if the store gives no answer
     */
    public void refresh() {
        if (chain.hasEntryAfter(head.slot())) {
            chain.head().ifPresent(entry -> adopt(entry, Json.parse(entry.payload(), OwnObjects.class)));
        }
    }

    /** Stores a change to the newest objects, asking again if another change came first. */
    public void update(UnaryOperator<OwnObjects> change) {
        while (true) {
            Head known = head;
            OwnObjects changed = change.apply(known.objects);
            byte[] payload = Json.bytes(changed);
            if (payload.length > MAX_BYTES) {
                throw new PgException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "the mirror's own views may take %d MB in all".formatted(MAX_BYTES >> 20));
            }
            Optional<ChainWriter> won =
                    chain.takeOver(known.entry, new Epoch(known.slot().value() + 1), payload);
            if (won.isPresent()) {
                adopt(won.get().last(), changed);
                tidyAfter(won.get().last(), changed);
                return;
            }
            refresh();
        }
    }

    /** A twin keeps the loss of one object from undoing the change. Whoever takes its slot first has built on the change. */
    private void tidyAfter(Entry entry, OwnObjects objects) {
        long slot = entry.slot().value();
        try {
            chain.takeOver(Optional.of(entry), new Epoch(slot + 1), entry.payload())
                    .ifPresent(twin -> adopt(twin.last(), objects));
            if (slot > ENTRIES_KEPT && slot % ENTRIES_KEPT < 2) {
                chain.raiseFloor(new LogSlot(slot - ENTRIES_KEPT));
                var _ = chain.deleteBelowFloor();
            }
        } catch (StoreException e) {
            LOG.debug("The log of views could not be tidied", e);
        }
    }

    private synchronized void adopt(Entry entry, OwnObjects objects) {
        if (entry.slot().isAfter(head.slot())) {
            head = new Head(Optional.of(entry), objects.equals(head.objects) ? head.objects : objects);
        }
    }
}
