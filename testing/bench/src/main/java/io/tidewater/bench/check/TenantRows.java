package io.tidewater.bench.check;

import com.google.common.collect.Iterables;
import io.tidewater.bench.Sql;
import io.tidewater.bench.kestrel.Commit;
import io.tidewater.bench.kestrel.CopyText;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.KestrelSchema;
import io.tidewater.bench.kestrel.OtherRows;
import io.tidewater.bench.kestrel.Shipment;
import io.tidewater.bench.kestrel.Workload;
import io.tidewater.bench.portal.KestrelPortal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Some tenants' rows in a PostgreSQL, as the model has them after the commits that it has been given. */
final class TenantRows {
    private static final int SHIPMENTS_PER_COPY = 10_000;
    private static final List<String> SHIPMENT_TABLES = List.of("shipments", "line_items", "invoices");
    static final List<String> OTHER_TABLES = List.of("carrier_charges", "container_claims", "depot_events");

    /** @param rows those of all tenants, since a row stays with the shipment that first wrote it */
    private record OtherTable(Map<Long, OtherRows.Entry> rows, Map<Long, OtherRows.Entry> unsent) {}

    private final Connection postgres;
    private final Facts facts;
    private final BitSet tenants;
    private final OtherRows otherRows;
    private final Map<Integer, Shipment> shipments = new ConcurrentHashMap<>();
    private final Set<Integer> unsent = new TreeSet<>();
    private final Map<String, OtherTable> otherTables = new HashMap<>();
    private long sentSinceAnalysis;

    /** @param postgres an empty database */
    TenantRows(Connection postgres, Workload workload, Facts facts, BitSet tenants) throws SQLException {
        this.postgres = postgres;
        this.facts = facts;
        this.tenants = tenants;
        otherRows = new OtherRows(workload);
        OTHER_TABLES.forEach(table -> otherTables.put(table, new OtherTable(new HashMap<>(), new HashMap<>())));
        Sql.run(
                postgres,
                KestrelPortal.schema()
                        .replace("CREATE TABLE", "CREATE UNLOGGED TABLE")
                        .replace("shipment_id int8", "shipment_id " + facts.keyType()));
        sendCustomers(postgres, facts);
        IntStream.range(0, facts.startShipments())
                .parallel()
                .filter(this::isKept)
                .mapToObj(facts::atStart)
                .filter(Objects::nonNull)
                .forEach(shipment -> shipments.put(shipment.number(), shipment));
        unsent.addAll(shipments.keySet());
        send();
        Sql.run(postgres, KestrelPortal.replicaIndexes());
    }

    static void sendCustomers(Connection postgres, Facts facts) throws SQLException {
        var customers = new CopyText("customers");
        for (int customer = 0; customer < Facts.CUSTOMERS; customer++) {
            KestrelSchema.customer(customers, facts, customer);
        }
        customers.sendTo(postgres);
    }

    void apply(Commit commit) {
        int number = commit.shipment();
        if (isKept(number)) {
            shipments.compute(
                    number,
                    (_, before) -> commit.kind() == Commit.Kind.BOOK
                            ? Shipment.booked(number, commit.status(), commit.time())
                            : Objects.requireNonNull(before).after(commit));
            unsent.add(number);
        }
        otherRows.of(commit).ifPresent(write -> {
            OtherTable table = otherTables.get(write.table());
            if (table != null) {
                for (OtherRows.Entry entry : write.entries()) {
                    OtherRows.Entry row = table.rows.merge(entry.id(), entry, OtherRows.Entry::after);
                    if (isKept(row.shipment())) {
                        table.unsent.put(row.id(), row);
                    }
                }
            }
        });
    }

    /** Brings PostgreSQL up to date. */
    void send() throws SQLException {
        for (List<Integer> numbers : Iterables.partition(unsent, SHIPMENTS_PER_COPY)) {
            List<CopyText> rows = SHIPMENT_TABLES.stream().map(CopyText::new).toList();
            numbers.stream()
                    .map(shipments::get)
                    .filter(Objects::nonNull)
                    .forEach(each -> KestrelSchema.booking(rows.get(0), rows.get(1), rows.get(2), facts, each));
            for (CopyText table : rows) {
                replace(table, "shipment_id", facts.keyType(), numbers.stream().map(facts::key));
            }
        }
        sentSinceAnalysis += unsent.size();
        unsent.clear();
        for (Map.Entry<String, OtherTable> table : otherTables.entrySet()) {
            Map<Long, OtherRows.Entry> changed = table.getValue().unsent;
            var rows = new CopyText(table.getKey());
            changed.values().forEach(entry -> KestrelSchema.otherRow(rows, facts, entry));
            replace(rows, "id", "int8", changed.keySet().stream());
            changed.clear();
        }
        if (sentSinceAnalysis > shipments.size() / 4) {
            Sql.run(postgres, "ANALYZE");
            sentSinceAnalysis = 0;
        }
    }

    private boolean isKept(int shipment) {
        return tenants.get(facts.customer(shipment));
    }

    private void replace(CopyText rows, String key, String type, Stream<?> keys) throws SQLException {
        Sql.rows(
                postgres,
                "WITH gone AS (DELETE FROM %s WHERE %s = ANY(?)) SELECT".formatted(rows.table(), key),
                postgres.createArrayOf(type, keys.toArray()));
        rows.sendTo(postgres);
    }
}
