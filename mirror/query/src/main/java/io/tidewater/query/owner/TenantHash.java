package io.tidewater.query.owner;

import io.tidewater.base.peer.Standing;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Labels;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A tenant's place among the nodes: its {@linkplain Labels label}, so that a node owns whole buckets of the runs. It goes by the value
 * alone, so it is the same for all of the tenant's tables.
 */
public record TenantHash(long bits) {
    public static TenantHash of(Value tenant) {
        return new TenantHash(Labels.of(tenant));
    }

    /** A run for a few tenants goes by one of them, whatever their order. */
    static Optional<TenantHash> ofAny(List<Value> tenants) {
        return tenants.stream().map(TenantHash::of).min(Comparator.comparingLong(TenantHash::bits));
    }

    int bucket() {
        return Labels.bucket(bits);
    }

    /** A node takes its tenants over by rising step, and has this one once its {@link Standing#share} is greater. */
    int step() {
        return Math.floorMod(bits >> Integer.SIZE, Standing.WHOLE_SHARE);
    }
}
