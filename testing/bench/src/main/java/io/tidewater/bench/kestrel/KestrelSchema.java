package io.tidewater.bench.kestrel;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Kestrel's tables, and the rows of a shipment. */
public final class KestrelSchema {
    /** Takes a row's values in the order of its table's columns. */
    public interface Row<E extends Exception> {
        Row<E> key(Object key) throws E;

        Row<E> integer(int value) throws E;

        Row<E> text(String value) throws E;

        Row<E> hundredths(long value) throws E;

        Row<E> time(long micros) throws E;

        void end();
    }

    public static final int SHIPMENT_COLUMNS = 12;
    public static final int LINE_COLUMNS = 10;
    public static final int INVOICE_COLUMNS = 10;

    private static final long PAYMENT_TERM = Micros.of(Duration.ofDays(30));
    private static final List<String> SUBJECTS =
            List.of("berth", "carrier", "container", "depot", "driver", "route", "trailer", "vehicle");
    private static final List<String> RECORDS =
            List.of("charges", "checks", "claims", "events", "notes", "permits", "rates");

    private KestrelSchema() {}

    /** The three tables that hold shipments. Each writer of a lived-in history asks for them. */
    static List<String> shipmentTables(Facts facts) {
        String create = facts.livedIn().isPresent() ? "CREATE TABLE IF NOT EXISTS" : "CREATE TABLE";
        return List.of("""
                %s shipments (shipment_id %s PRIMARY KEY, customer_id integer NOT NULL, depot_id integer NOT NULL,
                  region text NOT NULL, service_level text NOT NULL, status text NOT NULL, origin text NOT NULL, destination text NOT NULL,
                  tracking_code text NOT NULL, weight_kg numeric(10,2) NOT NULL, booked_at timestamptz NOT NULL, updated_at timestamptz NOT NULL)""".formatted(create, facts.keyType()), """
                %s line_items (shipment_id %s, line_no integer, sku text NOT NULL, category text NOT NULL, description text NOT NULL,
                  quantity integer NOT NULL, unit_price numeric(10,2) NOT NULL, amount numeric(14,2) NOT NULL, weight_kg numeric(10,2) NOT NULL,
                  updated_at timestamptz NOT NULL, PRIMARY KEY (shipment_id, line_no))""".formatted(create, facts.keyType()), """
                %s invoices (shipment_id %s PRIMARY KEY, invoice_no text NOT NULL, customer_id integer NOT NULL, terms text NOT NULL,
                  subtotal numeric(16,2) NOT NULL, tax numeric(16,2) NOT NULL, total numeric(16,2) NOT NULL, issued_at timestamptz NOT NULL,
                  due_at timestamptz NOT NULL, updated_at timestamptz NOT NULL)""".formatted(
                        create, facts.keyType()));
    }

    static List<String> otherTables(Workload workload) {
        List<String> tables = new ArrayList<>(List.of("""
                CREATE TABLE customers (customer_id integer PRIMARY KEY, name text NOT NULL, town text NOT NULL, region text NOT NULL,
                  credit_limit numeric(12,2) NOT NULL, joined_at timestamptz NOT NULL)"""));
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

    public static <E extends Exception> void otherRow(Row<E> row, Facts facts, OtherRows.Entry entry) throws E {
        row.key(entry.id())
                .integer(facts.depot(entry.shipment()))
                .text(facts.trackingCode(entry.shipment()))
                .text("Recorded at the gate in " + facts.origin(entry.shipment()))
                .hundredths(entry.cents())
                .time(entry.time())
                .end();
    }

    public static <E extends Exception> void customer(Row<E> row, Facts facts, int customer) throws E {
        row.integer(customer)
                .text(facts.origin(customer) + " Trading " + customer)
                .text(facts.destination(customer))
                .text(facts.region(customer))
                .hundredths(facts.weight(customer) * 100L)
                .time(facts.historicTime(0))
                .end();
    }

    /** Writes the shipment, then its line items, then its invoice. */
    public static <E extends Exception> void booking(
            Row<E> shipments, Row<E> lineItems, Row<E> invoices, Facts facts, Shipment shipment) throws E {
        shipment(shipments, facts, shipment);
        for (int line = 1, lines = facts.lines(shipment.number()); line <= lines; line++) {
            lineItem(lineItems, facts, shipment, line);
        }
        invoice(invoices, facts, shipment);
    }

    public static <E extends Exception> void shipment(Row<E> row, Facts facts, Shipment shipment) throws E {
        int number = shipment.number();
        row.key(facts.key(number))
                .integer(facts.customer(number))
                .integer(facts.depot(number))
                .text(facts.region(number))
                .text(facts.serviceLevel(number))
                .text(shipment.status().text())
                .text(facts.origin(number))
                .text(facts.destination(number))
                .text(facts.trackingCode(number))
                .hundredths(facts.weight(number))
                .time(shipment.bookedAt())
                .time(shipment.updatedAt())
                .end();
    }

    public static <E extends Exception> void lineItem(Row<E> row, Facts facts, Shipment shipment, int line) throws E {
        int number = shipment.number();
        int sku = facts.sku(number, line);
        int quantity = facts.quantity(number, line);
        long price = facts.unitPrice(sku);
        row.key(facts.key(number))
                .integer(line)
                .text(Facts.skuCode(sku))
                .text(Facts.category(sku))
                .text(Facts.description(sku))
                .integer(quantity)
                .hundredths(price)
                .hundredths(quantity * price + shipment.surcharge())
                .hundredths(facts.lineWeight(number, line))
                .time(shipment.updatedAt())
                .end();
    }

    /** Surcharges are not taxed. */
    public static <E extends Exception> void invoice(Row<E> row, Facts facts, Shipment shipment) throws E {
        int number = shipment.number();
        int customer = facts.customer(number);
        long booked = facts.subtotal(number);
        long subtotal = booked + (long) shipment.surcharge() * facts.lines(number);
        row.key(facts.key(number))
                .text("INV-" + (1_000_000_000L + number))
                .integer(customer)
                .text(customer % 3 == 0 ? "net 30 days, by bank transfer" : "net 30 days, by direct debit")
                .hundredths(subtotal)
                .hundredths(Facts.tax(booked))
                .hundredths(subtotal + Facts.tax(booked))
                .time(shipment.bookedAt())
                .time(shipment.bookedAt() + PAYMENT_TERM)
                .time(shipment.updatedAt())
                .end();
    }
}
