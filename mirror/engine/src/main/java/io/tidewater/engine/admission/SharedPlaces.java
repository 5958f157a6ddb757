package io.tidewater.engine.admission;

import io.tidewater.engine.Tenant;
import io.tidewater.scan.Cancellation;
import java.util.function.Supplier;

/** A fixed number of places for work outside the lanes, shared as theirs are. One is left for other users, and one for other tenants. */
public final class SharedPlaces {
    private final Gate gate;

    public SharedPlaces(int places) {
        gate = new Gate(Math.max(1, places - 2), Math.max(1, places - 1), places);
    }

    public <T> T inTurn(Tenant tenant, Cancellation cancellation, Supplier<T> work) {
        gate.enter(tenant, cancellation);
        try {
            return work.get();
        } finally {
            gate.leave(tenant);
        }
    }
}
