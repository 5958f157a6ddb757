package io.tidewater.scan.slice;

import io.tidewater.scan.Cancellation;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.util.List;

/** What a node holds of the tenants that one column names. It only ever changes what a query costs. */
public interface Tenants {
    Tenants NONE = new Tenants() {};

    /** Nothing is loaded ahead from an index with more, since each costs a request for each tenant. Only a first build has so many. */
    int MOST_RUNS = 24;

    double LEAST_COVERAGE = 0.95;

    /** Whether an index covers enough of its table, in few enough runs, for tenants to be loaded from it. */
    static boolean isBuilt(TableIndex index, TableState table) {
        return index.runs().size() <= MOST_RUNS && index.liveRows(table) >= LEAST_COVERAGE * table.liveRows();
    }

    default boolean holds(Value tenant) {
        return false;
    }

    /** Whether the node can take on tenants that it may never be asked for, without pushing out larger ones that it is. */
    default boolean hasRoomToSpare() {
        return true;
    }

    default List<Value> held() {
        return List.of();
    }

    /** Frees the slices of all, and those of their children. */
    default void dropAll() {}

    /** About those that the column's runs have, the smallest first. Empty if they are over a million. It may read much from the store. */
    default List<Value> listed(Cancellation cancellation) {
        return List.of();
    }

    /**
     * Loads the tenant's rows of each table that has runs by such tenants, unless they are too large. It waits for the store, and
     * leaves a failure to the next query. Returns false if there are no such runs, or if the caches are nearly full.
     */
    default boolean load(Value tenant, Cancellation cancellation) {
        return false;
    }
}
