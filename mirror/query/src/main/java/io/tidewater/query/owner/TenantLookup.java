package io.tidewater.query.owner;

import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A search of a small table whose rows name a run's tenants, as a user's memberships do.
 *
 * @param request yields that one column
 */
record TenantLookup(ScanRequest request) {
    /** Empty if it finds none, or more than a few. */
    Optional<TenantHash> run(Snapshot snapshot, Cancellation cancellation) {
        List<Value> found = new ArrayList<>();
        try {
            Scan.Cursor rows = snapshot.scan(List.of(request), cancellation)
                    .getFirst()
                    .open()
                    .cursor();
            for (Batch batch; (batch = rows.next()) != null; ) {
                if (found.size() + batch.size() > TenantColumns.MOST_VALUES) {
                    return Optional.empty();
                }
                for (int row = 0; row < batch.size(); row++) {
                    Optional.ofNullable(batch.columns().getFirst().value(row)).ifPresent(found::add);
                }
            }
        } catch (ReadException _) {
            // The run itself will meet that, and say so.
            return Optional.empty();
        }
        return TenantHash.ofAny(found);
    }
}
