package io.tidewater.query.table;

import io.tidewater.base.Environment;
import io.tidewater.objects.Listing;
import io.tidewater.objects.ObjectStore;
import io.tidewater.query.view.OwnObjectLog;
import io.tidewater.query.view.OwnObjects;
import io.tidewater.query.view.OwnState;
import io.tidewater.query.view.StoredFile;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files that no table has. Each query node runs one, on one thread.
 *
 * <p>Such a file may be that of an open transaction. So the record first {@linkplain OwnState#sealedBefore seals} its time, after which
 * no commit can name it. It goes once this node has known that for longer than any read lasts. A wrong clock can thus fail a
 * transaction, but lose no committed row.
 */
public final class FileSweep {
    private static final Logger LOG = LoggerFactory.getLogger(FileSweep.class);

    private final ObjectStore store;
    private final OwnObjectLog log;
    private final Environment environment;
    private final Duration retention;
    private final Listing listing;

    /** When each file was first seen to be both sealed and without a table. */
    private final Map<String, Long> condemnedNanos = new HashMap<>();

    public FileSweep(ObjectStore store, OwnObjectLog log, Environment environment, Duration retention) {
        this.store = store;
        this.log = log;
        this.environment = environment;
        this.retention = retention;
        listing = new Listing(environment, store, StoredFile.PREFIX, "\\d{15}-.+");
    }

    public Duration interval() {
        return retention.dividedBy(4);
    }

    public void run() {
        try {
            if (!log.current().equals(OwnObjects.NONE)) {
                sweep();
            }
        } catch (RuntimeException e) {
            LOG.warn("The files of dropped tables could not be deleted: {}", e.getMessage());
        }
    }

    private void sweep() {
        List<String> stored = listing.all();
        log.refresh();
        long old = environment.now().minus(retention.multipliedBy(2)).toEpochMilli();
        if (unnamed(stored, log.state(), old).size()
                > unnamed(stored, log.state(), log.state().sealedBefore()).size()) {
            log.commit(state -> state.sealing(old));
        }
        OwnState state = log.state();
        Set<String> condemned = unnamed(stored, state, state.sealedBefore());
        long now = environment.nanoTime();
        condemnedNanos.keySet().retainAll(condemned);
        for (String key : condemned) {
            if (now - condemnedNanos.computeIfAbsent(key, _ -> now) > retention.toNanos() * 3 / 2) {
                store.delete(key);
            }
        }
    }

    private static Set<String> unnamed(List<String> stored, OwnState state, long beforeMillis) {
        Set<String> named = state.keys();
        return stored.stream()
                .filter(key -> !named.contains(key) && StoredFile.millisOf(key) < beforeMillis)
                .collect(Collectors.toSet());
    }
}
