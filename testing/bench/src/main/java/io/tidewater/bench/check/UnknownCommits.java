package io.tidewater.bench.check;

import io.tidewater.bench.Sql;
import io.tidewater.bench.kestrel.Commit;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Ledger;
import io.tidewater.bench.kestrel.Writers;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds, in the change feed, the positions of commits whose replies were lost, so that the model can include them. */
public final class UnknownCommits {
    private UnknownCommits() {}

    public static void resolve(Connection live, Writers writers, Facts facts) throws SQLException {
        Ledger ledger = writers.ledger();
        Map<List<Object>, Integer> wanted = new HashMap<>();

        for (int ticket : writers.unknown()) {
            Commit commit = ledger.commit(ticket);
            // A delete carries its key alone, and a shipment is cancelled once at most.
            wanted.put(
                    List.of(facts.key(commit.shipment()), commit.kind() == Commit.Kind.CANCEL ? "NULL" : commit.time()),
                    ticket);
        }
        if (wanted.isEmpty()) {
            return;
        }
        Object keys = live.createArrayOf(
                facts.keyType(), wanted.keySet().stream().map(List::getFirst).toArray());
        for (List<Object> change : Sql.rows(
                live,
                "SELECT shipment_id, updated_at, _position FROM \"shipments$changes\" WHERE shipment_id = ANY(?)",
                keys)) {
            Integer ticket = wanted.get(change.subList(0, 2));
            if (ticket != null) {
                ledger.place(ticket, (Long) change.getLast());
                writers.unknown().remove(ticket);
            }
        }
    }
}
