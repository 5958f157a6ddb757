package io.tidewater.bench.kestrel;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Kestrel's tables, and the rows of a new shipment. */
public final class KestrelSchema {
    /** Takes a row's values in the order of its table's columns. */
    interface Row {
        Row key(Object key) throws SQLException;

        Row integer(int value) throws SQLException;

        Row text(String value) throws SQLException;

        Row hundredths(long value) throws SQLException;

        Row time(long micros) throws SQLException;

        void end();
    }

    static final int SHIPMENT_COLUMNS = 12;
    static final int LINE_COLUMNS = 10;
    static final int INVOICE_COLUMNS = 10;

    private static final long PAYMENT_TERM = Micros.of(Duration.ofDays(30));
    private static final List<String> SUBJECTS =
            List.of("berth", "carrier", "container", "depot", "driver", "route", "trailer", "vehicle");
    private static final List<String> RECORDS =
            List.of("charges", "checks", "claims", "events", "notes", "permits", "rates");

    private KestrelSchema() {}

    static List<String> definitions(Workload workload, Facts facts) {
        List<String> tables = new ArrayList<>(List.of(
                """
                CREATE TABLE customers (customer_id integer PRIMARY KEY, name text NOT NULL, town text NOT NULL, region text NOT NULL,
                  credit_limit numeric(12,2) NOT NULL, joined_at timestamptz NOT NULL)""", """
                CREATE TABLE shipments (shipment_id %s PRIMARY KEY, customer_id integer NOT NULL, depot_id integer NOT NULL,
                  region text NOT NULL, service_level text NOT NULL, status text NOT NULL, origin text NOT NULL, destination text NOT NULL,
                  tracking_code text NOT NULL, weight_kg numeric(10,2) NOT NULL, booked_at timestamptz NOT NULL, updated_at timestamptz NOT NULL)""".formatted(facts.keyType()), """
                CREATE TABLE line_items (shipment_id %s, line_no integer, sku text NOT NULL, category text NOT NULL, description text NOT NULL,
                  quantity integer NOT NULL, unit_price numeric(10,2) NOT NULL, amount numeric(14,2) NOT NULL, weight_kg numeric(10,2) NOT NULL,
                  updated_at timestamptz NOT NULL, PRIMARY KEY (shipment_id, line_no))""".formatted(facts.keyType()), """
                CREATE TABLE invoices (shipment_id %s PRIMARY KEY, invoice_no text NOT NULL, customer_id integer NOT NULL, terms text NOT NULL,
                  subtotal numeric(16,2) NOT NULL, tax numeric(16,2) NOT NULL, total numeric(16,2) NOT NULL, issued_at timestamptz NOT NULL,
                  due_at timestamptz NOT NULL, updated_at timestamptz NOT NULL)""".formatted(facts.keyType())));
        for (int table = 0; table < workload.otherTables(); table++) {
            tables.add("""
                    CREATE TABLE %s (id bigint PRIMARY KEY, depot_id integer NOT NULL, reference text NOT NULL, note text,
                      amount numeric(12,2) NOT NULL, recorded_at timestamptz NOT NULL)""".formatted(otherTable(table)));
        }
        return tables;
    }

    static String otherTable(int index) {
        int copy = index / (SUBJECTS.size() * RECORDS.size());
        return SUBJECTS.get(index % SUBJECTS.size()) + "_" + RECORDS.get(index / SUBJECTS.size() % RECORDS.size())
                + (copy == 0 ? "" : "_" + copy);
    }

    static void customer(Row row, Facts facts, int customer) throws SQLException {
        row.integer(customer)
                .text(facts.origin(customer) + " Trading " + customer)
                .text(facts.destination(customer))
                .text(facts.region(customer))
                .hundredths(facts.weight(customer) * 100L)
                .time(facts.historicTime(0))
                .end();
    }

    /** Writes the shipment, then its line items, then its invoice. */
    static void booking(Row shipments, Row lineItems, Row invoices, Facts facts, int shipment, Status status, long time)
            throws SQLException {
        Object key = facts.key(shipment);
        int customer = facts.customer(shipment);
        shipments
                .key(key)
                .integer(customer)
                .integer(facts.depot(shipment))
                .text(facts.region(shipment))
                .text(facts.serviceLevel(shipment))
                .text(status.text())
                .text(facts.origin(shipment))
                .text(facts.destination(shipment))
                .text(facts.trackingCode(shipment))
                .hundredths(facts.weight(shipment))
                .time(time)
                .time(time)
                .end();
        long subtotal = 0;
        for (int line = 1, lines = facts.lines(shipment); line <= lines; line++) {
            int sku = facts.sku(shipment, line);
            int quantity = facts.quantity(shipment, line);
            long price = facts.unitPrice(sku);
            subtotal += quantity * price;
            lineItems
                    .key(key)
                    .integer(line)
                    .text(Facts.skuCode(sku))
                    .text(Facts.category(sku))
                    .text(Facts.description(sku))
                    .integer(quantity)
                    .hundredths(price)
                    .hundredths(quantity * price)
                    .hundredths(facts.lineWeight(shipment, line))
                    .time(time)
                    .end();
        }
        invoices.key(key)
                .text("INV-" + (1_000_000_000L + shipment))
                .integer(customer)
                .text(customer % 3 == 0 ? "net 30 days, by bank transfer" : "net 30 days, by direct debit")
                .hundredths(subtotal)
                .hundredths(Facts.tax(subtotal))
                .hundredths(subtotal + Facts.tax(subtotal))
                .time(time)
                .time(time + PAYMENT_TERM)
                .time(time)
                .end();
    }
}
