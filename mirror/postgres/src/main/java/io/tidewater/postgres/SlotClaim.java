package io.tidewater.postgres;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.database.Slot;
import io.tidewater.table.metalog.Metalog;

/**
 * Ties the slot to the store for which it was made. A store without a metalog is that of a first start which did not
 * get far, or the wrong one. Only the first has the claim, which is written before the slot.
 */
public final class SlotClaim {
    private SlotClaim() {}

    /** Throws if the store holds another mirror, or if starting in it would drop a slot that another store needs. */
    public static void requireOwnStore(Link link, ClusterConfig config, ObjectStore store) {
        // In the order opposite to that in which a first start makes them.
        boolean hasSlot = Slot.find(link).isPresent();
        if (Metalog.chain(store, Environment.SYSTEM, config.id()).head().isEmpty()
                && hasSlot
                && Retries.call(Environment.SYSTEM, () -> store.get(key(config)))
                        .isEmpty()) {
            throw new UserError(
                    link.named(
                            "The store is empty, but the replication slot @mirror@ holds log for a mirror that has been running. Check store.url. If that mirror is gone for good, run SELECT pg_drop_replication_slot('@mirror@') in the database, and then `tidewater up`. Uninstalling would also forget what exclusions have withheld."));
        }
    }

    static void write(ClusterConfig config, ObjectStore store) {
        Retries.createUnique(Environment.SYSTEM, store, key(config), new byte[] {1});
    }

    private static String key(ClusterConfig config) {
        return "postgres/claim/" + config.id();
    }
}
