package io.tidewater.bench.kestrel;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Environment;
import io.tidewater.bench.Cluster;
import io.tidewater.bench.Sql;
import io.tidewater.bench.Threads;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Creates Kestrel's tables and loads their history with {@code COPY}, each shipment whole in one transaction. */
public final class Loader {
    private static final int SHIPMENTS_PER_TRANSACTION = 1000;
    private static final int MAX_ATTEMPTS = 100;
    /** Loaders mostly wait for the source, which may be on another machine. */
    private static final int LOADERS = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 10);

    private Loader() {}

    /** Returns a position that holds the whole load. */
    public static long load(Cluster cluster, Workload workload, Facts facts) throws SQLException {
        long start = Micros.now();
        try (Connection source = cluster.source()) {
            for (String table : KestrelSchema.definitions(workload, facts)) {
                Sql.run(source, table);
            }
            var next = new AtomicInteger();
            Threads loaders = Threads.start("loader", LOADERS, _ -> loadShipments(cluster, facts, next));
            while (!loaders.awaitDone(Duration.ofSeconds(5))) {
                System.out.printf(
                        "Loading: %,.0f of %,d rows%n", next.get() * Workload.ROWS_PER_SHIPMENT, workload.startRows());
            }
            loaders.join();
            var customers = new CopyText("customers");
            for (int customer = 0; customer < Facts.CUSTOMERS; customer++) {
                KestrelSchema.customer(customers, facts, customer);
            }
            source.setAutoCommit(false);
            commit(source, List.of(customers));
            System.out.printf("Loaded %,d shipments in %.1f s.%n", facts.startShipments(), Micros.secondsSince(start));
            return cluster.hasBuiltInSource()
                    ? Sql.number(source, Writer.positionQuery(true))
                    : positionOfCustomers(cluster);
        }
    }

    private static long positionOfCustomers(Cluster cluster) throws SQLException {
        try (Connection live = cluster.mirror("live")) {
            while (Sql.number(live, "SELECT count(*) FROM tidewater.tables WHERE name = 'customers'") == 0
                    || Sql.number(live, "SELECT count(*) FROM customers") == 0) {
                Environment.SYSTEM.sleep(Duration.ofMillis(200));
            }
            return Sql.position(live);
        }
    }

    private static void loadShipments(Cluster cluster, Facts facts, AtomicInteger next) throws SQLException {
        try (Connection source = cluster.source()) {
            source.setAutoCommit(false);
            var shipments = new CopyText("shipments");
            var lineItems = new CopyText("line_items");
            var invoices = new CopyText("invoices");
            for (int first = next.getAndAdd(SHIPMENTS_PER_TRANSACTION);
                    first < facts.startShipments();
                    first = next.getAndAdd(SHIPMENTS_PER_TRANSACTION)) {
                for (int shipment = first;
                        shipment < Math.min(first + SHIPMENTS_PER_TRANSACTION, facts.startShipments());
                        shipment++) {
                    KestrelSchema.booking(
                            shipments,
                            lineItems,
                            invoices,
                            facts,
                            shipment,
                            facts.historicStatus(shipment),
                            facts.historicTime(shipment));
                }
                commit(source, List.of(shipments, lineItems, invoices));
            }
        }
    }

    /** Waits and tries again while the source is at its retention bound. */
    private static void commit(Connection source, List<CopyText> tables) throws SQLException {
        for (int attempt = 1; ; attempt++) {
            try {
                for (CopyText table : tables) {
                    table.sendTo(source);
                }
                source.commit();
                tables.forEach(table -> table.text.setLength(0));
                return;
            } catch (SQLException e) {
                if (!"53000".equals(e.getSQLState()) || attempt == MAX_ATTEMPTS) {
                    throw e;
                }
                source.rollback();
                Environment.SYSTEM.sleep(
                        Duration.ofMillis(Environment.SYSTEM.random().nextInt(1000)));
            }
        }
    }

    /** Kestrel's text needs no escapes. */
    private static final class CopyText implements KestrelSchema.Row {
        private final StringBuilder text = new StringBuilder();
        private long lastTime;
        private String lastTimeText = "";
        private final String table;

        CopyText(String table) {
            this.table = table;
        }

        @Override
        public CopyText key(Object key) {
            return text(key.toString());
        }

        @Override
        public CopyText integer(int value) {
            text.append(value).append('\t');
            return this;
        }

        @Override
        public CopyText text(String value) {
            text.append(value).append('\t');
            return this;
        }

        @Override
        public CopyText hundredths(long value) {
            text.append(value / 100)
                    .append('.')
                    .append(value / 10 % 10)
                    .append(value % 10)
                    .append('\t');
            return this;
        }

        @Override
        public CopyText time(long micros) {
            if (micros != lastTime) {
                lastTime = micros;
                lastTimeText = Micros.time(micros).toLocalDateTime().toString().replace('T', ' ') + "+00";
            }
            return text(lastTimeText);
        }

        @Override
        public void end() {
            text.setCharAt(text.length() - 1, '\n');
        }

        void sendTo(Connection source) throws SQLException {
            byte[] bytes = text.toString().getBytes(UTF_8);
            CopyIn copy = source.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + table + " FROM STDIN");
            for (int at = 0; at < bytes.length; at += 1 << 16) {
                copy.writeToCopy(bytes, at, Math.min(1 << 16, bytes.length - at));
            }
            copy.endCopy();
        }
    }
}
