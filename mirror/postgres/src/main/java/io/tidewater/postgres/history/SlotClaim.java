package io.tidewater.postgres.history;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.slot.SlotState;
import io.tidewater.table.metalog.Metalog;
import java.util.Arrays;

/**
 * Ties the slot to the store for which it was made. A store without a metalog is that of a first start which did not
 * get far, or the wrong one. Only the first has the claim, which is written before the slot.
 */
public final class SlotClaim {
    private static final byte FIRST = 1;
    private static final byte SUCCESSOR = 2;

    private SlotClaim() {}

    /** Throws if the store holds another mirror, or if starting in it would drop a slot that another store needs. */
    public static void requireOwnStore(SourceConnection link, ClusterConfig config, ObjectStore store) {
        // In the order opposite to that in which a first start makes them.
        boolean hasSlot = SlotState.find(link).isPresent();
        if (Metalog.chain(store, link.environment(), config.id()).head().isEmpty()
                && hasSlot
                && Retries.call(link.environment(), () -> store.get(key(config)))
                        .isEmpty()) {
            throw new UserError(
                    link.named(
                            "The store is empty, but the replication slot @mirror@ holds log for a mirror that has been running. Check store.url. If that mirror is gone for good, run SELECT pg_drop_replication_slot('@mirror@') in the database, and then `tidewater up`. Uninstalling would also forget what exclusions have withheld."));
        }
    }

    /**
     * Returns whether the store takes the place of a lost one. The first claim says so, since any start leaves a trace.
     *
     * @param hasRun whether the database has a trace of this mirror
     */
    public static boolean write(Environment environment, ClusterConfig config, ObjectStore store, boolean hasRun) {
        Retries.createUnique(environment, store, key(config), new byte[] {hasRun ? SUCCESSOR : FIRST});
        return Retries.call(environment, () -> store.get(key(config)))
                .filter(claim -> Arrays.equals(claim, new byte[] {SUCCESSOR}))
                .isPresent();
    }

    private static String key(ClusterConfig config) {
        return "postgres/claim/" + config.id();
    }
}
