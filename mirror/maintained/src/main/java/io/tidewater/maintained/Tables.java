package io.tidewater.maintained;

import io.tidewater.base.Position;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.split.Split;

/** The mirrored tables at one position, as far as following their changes needs them. */
interface Tables {
    Position position();

    Split plan(ScanRequest request);

    /** Whether it is known that the table has the same rows in the snapshot. */
    boolean isSame(int tableId, Snapshot later);

    static Tables of(Snapshot snapshot) {
        return new Tables() {
            @Override
            public Position position() {
                return snapshot.position();
            }

            @Override
            public Split plan(ScanRequest request) {
                return snapshot.plan(request);
            }

            @Override
            public boolean isSame(int tableId, Snapshot later) {
                return snapshot.contents(tableId).equals(later.contents(tableId));
            }
        };
    }
}
