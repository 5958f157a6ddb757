package io.tidewater.bench.kestrel;

import com.google.common.collect.Iterables;
import io.tidewater.base.Environment;
import io.tidewater.bench.Cluster;
import io.tidewater.bench.Sql;
import io.tidewater.bench.Threads;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** Creates Kestrel's tables and gives them their history: with {@code COPY}, each shipment whole in one transaction, or as files. */
public final class Loader {
    private static final int SHIPMENTS_PER_TRANSACTION = 1000;
    private static final int SHIPMENTS_PER_POSITION = 100_000;
    private static final int MAX_ATTEMPTS = 100;
    private static final Set<String> DUPLICATES = Set.of("23505", "42P07");
    private static final Set<String> PASSING = Set.of("53000", "25006", "40001", "40003");

    /** Loaders mostly wait for the source, which may be on another machine. */
    private static final int LOADERS = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 10);

    private Loader() {}

    /** Returns a position that holds the whole load. */
    public static long load(Cluster cluster, Workload workload, Facts facts) throws SQLException {
        long start = Micros.now();
        for (String table :
                Iterables.concat(KestrelSchema.otherTables(workload), KestrelSchema.shipmentTables(facts))) {
            once(cluster, source -> Sql.run(source, table));
        }
        int customersLoaded = 0;
        if (workload.isLivedIn()) {
            customersLoaded = publishHistory(cluster, facts);
        } else {
            copyHistory(cluster, workload, facts);
        }
        loadCustomers(cluster, facts, customersLoaded, Facts.CUSTOMERS);
        System.out.printf("Loaded %,d shipments in %.1f s.%n", facts.startShipments(), Micros.secondsSince(start));
        return positionWithCustomers(cluster, Facts.CUSTOMERS);
    }

    public static void createShipmentTables(Connection source, Facts facts) throws SQLException {
        for (String table : KestrelSchema.shipmentTables(facts)) {
            Sql.run(source, table);
        }
    }

    private static void copyHistory(Cluster cluster, Workload workload, Facts facts) {
        var next = new AtomicInteger();
        Threads loaders = Threads.start("loader", LOADERS, _ -> loadShipments(cluster, facts, next));
        while (!loaders.awaitDone(Duration.ofSeconds(5))) {
            System.out.printf(
                    "Loading: %,.0f of %,d rows%n", next.get() * Workload.ROWS_PER_SHIPMENT, workload.startRows());
        }
        loaders.join();
    }

    /**
     * A file's age is told by positions, so the source must have used some before the history is published. Customers
     * that are loaded one by one provide them. Returns how many.
     */
    private static int publishHistory(Cluster cluster, Facts facts) throws SQLException {
        int commits = 100 + facts.startShipments() / SHIPMENTS_PER_POSITION;
        Threads.start("loader", LOADERS, loader -> {
                    for (int customer = loader; customer < commits; customer += LOADERS) {
                        loadCustomers(cluster, facts, customer, customer + 1);
                    }
                })
                .join();
        cluster.awaitApplied(positionWithCustomers(cluster, commits));
        cluster.publishHistory();
        return commits;
    }

    /** No commit brings a published history, so no position says that a query node has it. */
    public static void awaitHistory(Cluster cluster, Facts facts) throws SQLException {
        for (int node = 0; node < cluster.queryNodes(); node++) {
            try (Connection live = cluster.mirror("live", node, new Properties())) {
                while (Sql.rows(live, "SELECT 1 FROM invoices WHERE shipment_id = ?", facts.key(0))
                        .isEmpty()) {
                    Environment.SYSTEM.sleep(Duration.ofMillis(200));
                }
            }
        }
    }

    private static void loadCustomers(Cluster cluster, Facts facts, int from, int to) throws SQLException {
        var customers = new CopyText("customers");
        for (int customer = from; customer < to; customer++) {
            KestrelSchema.customer(customers, facts, customer);
        }
        commit(cluster, List.of(customers));
    }

    private static long positionWithCustomers(Cluster cluster, int count) throws SQLException {
        try (Connection live = cluster.mirror("live")) {
            while (Sql.number(live, "SELECT count(*) FROM tidewater.tables WHERE name = 'customers'") == 0
                    || Sql.number(live, "SELECT count(*) FROM customers") < count) {
                Environment.SYSTEM.sleep(Duration.ofMillis(200));
            }
            return Sql.position(live);
        }
    }

    private static void loadShipments(Cluster cluster, Facts facts, AtomicInteger next) throws SQLException {
        var shipments = new CopyText("shipments");
        var lineItems = new CopyText("line_items");
        var invoices = new CopyText("invoices");
        for (int first = next.getAndAdd(SHIPMENTS_PER_TRANSACTION);
                first < facts.startShipments();
                first = next.getAndAdd(SHIPMENTS_PER_TRANSACTION)) {
            for (int shipment = first;
                    shipment < Math.min(first + SHIPMENTS_PER_TRANSACTION, facts.startShipments());
                    shipment++) {
                KestrelSchema.booking(shipments, lineItems, invoices, facts, facts.asBooked(shipment));
            }
            commit(cluster, List.of(shipments, lineItems, invoices));
        }
    }

    private static void commit(Cluster cluster, List<CopyText> tables) throws SQLException {
        once(cluster, source -> {
            source.setAutoCommit(false);
            for (CopyText table : tables) {
                table.sendTo(source);
            }
            source.commit();
        });
        tables.forEach(CopyText::clear);
    }

    private interface Transaction {
        void run(Connection source) throws SQLException;
    }

    /** Tries again while the source is at its bound or changes its leader. A duplicate then shows that an earlier try committed. */
    private static void once(Cluster cluster, Transaction transaction) throws SQLException {
        for (int attempt = 1; ; attempt++) {
            try (Connection source = cluster.source()) {
                transaction.run(source);
                return;
            } catch (SQLException e) {
                String state = String.valueOf(e.getSQLState());
                if (attempt > 1 && DUPLICATES.contains(state)) {
                    return;
                } else if (attempt == MAX_ATTEMPTS || !(PASSING.contains(state) || Sql.isTheNodesFault(state))) {
                    throw e;
                }
                Environment.SYSTEM.sleep(
                        Duration.ofMillis(Environment.SYSTEM.random().nextInt(1000)));
            }
        }
    }
}
