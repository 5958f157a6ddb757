package io.tidewater.bench.check;

import com.google.common.primitives.Longs;
import io.tidewater.base.Environment;
import io.tidewater.bench.Cluster;
import io.tidewater.bench.Sql;
import io.tidewater.bench.kestrel.Commit;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Ledger;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * PostgreSQL tells a writer only a position at or after its commit's. This takes the exact one from the change feed, and
 * requires the feed to have every acknowledged commit, no later than PostgreSQL said. Not thread-safe.
 */
public final class FeedPositions {
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private final Ledger ledger;
    private final Facts facts;

    /** By key, since a delete carries nothing else. */
    private final Map<Object, Long> cancellations = new HashMap<>();

    private long[] byTicket = {};
    private long readThrough;

    /** @param loaded a position after the starting rows and before the first commit */
    public FeedPositions(Ledger ledger, Facts facts, long loaded) {
        this.ledger = ledger;
        this.facts = facts;
        this.readThrough = loaded;
    }

    /** Reads along with the run, which outlasts the feed's retention. */
    public void follow(Cluster cluster, BooleanSupplier isFinished) {
        while (!isFinished.getAsBoolean()) {
            try (Connection live = cluster.mirror("live")) {
                read(live);
            } catch (SQLException e) {
                System.out.println("A read of the feed got " + e.getSQLState() + ": " + e.getMessage());
            }
            Environment.SYSTEM.sleep(INTERVAL);
        }
    }

    public void read(Connection live) throws SQLException {
        for (List<Object> change : Sql.rows(
                live,
                "SELECT shipment_id, updated_at, _position FROM \"shipments$changes\" WHERE _position > ?",
                readThrough)) {
            long position = (Long) change.getLast();
            if (change.get(1) instanceof Long due) {
                int ticket = ledger.ticketAt(due);
                byTicket = Longs.ensureCapacity(byTicket, ticket + 1, ticket);
                byTicket[ticket] = position;
            } else {
                cancellations.put(change.getFirst(), position);
            }
        }
        readThrough = Sql.position(live);
    }

    /** Corrects the ledger, once the last commit has been read. */
    public void place(Consumer<String> violations) {
        byTicket = Longs.ensureCapacity(byTicket, ledger.size(), 0);
        for (int ticket : ledger.committedByPosition()) {
            Commit commit = ledger.commit(ticket);
            long position = commit.kind() == Commit.Kind.CANCEL
                    ? cancellations.getOrDefault(facts.key(commit.shipment()), 0L)
                    : byTicket[ticket];
            if (position == 0 || position > ledger.position(ticket)) {
                violations.accept("The feed lacks %s up to %d.".formatted(commit, ledger.position(ticket)));
            } else {
                ledger.place(ticket, position);
            }
        }
    }
}
