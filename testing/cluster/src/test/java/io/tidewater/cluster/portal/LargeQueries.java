package io.tidewater.cluster.portal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.BufferedOutputStream;
import java.math.BigDecimal;
import java.math.MathContext;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.PGConnection;

/** See scripts/bench-large-queries, which passes DuckDB's file, the queries, the query node's pid and a pattern of names. */
public final class LargeQueries {
    private static final Duration WINDOW = Duration.ofMillis(600);
    private static final int WINDOWS = 4;
    private static final URI LIVE = URI.create(System.getenv("TIDEWATER_LIVE_URL"));

    private static final Map<String, String> TABLES = Map.of(
            "customers", "customer_id int, name text, region text",
            "shipments",
                    "shipment_id int8, customer_id int, depot_id int, region text, service_level text, status text, destination text, "
                            + "tracking_code text, weight_kg decimal(10,2), booked_at timestamp, updated_at timestamp",
            "invoices",
                    "shipment_id int8, customer_id int, subtotal decimal(16,2), total decimal(16,2), issued_at timestamp",
            "line_items",
                    "shipment_id int8, sku text, category text, quantity int, unit_price decimal(10,2), amount decimal(14,2)");

    private record Cost(double nanos, double bytes) {}

    private LargeQueries() {}

    public static void main(String[] args) throws Exception {
        List<String> login = Splitter.on(':').splitToList(LIVE.getUserInfo());
        try (Connection live = DriverManager.getConnection(
                        "jdbc:postgresql://%s:%d/live?prepareThreshold=0".formatted(LIVE.getHost(), LIVE.getPort()),
                        login.getFirst(),
                        login.getLast());
                Connection duck = DriverManager.getConnection("jdbc:duckdb:" + args[0])) {
            rows(live, "SET TimeZone = 'UTC'");
            if (rows(duck, "SHOW TABLES").isEmpty()) {
                copy(live, duck, Path.of(args[0] + ".csv"));
            }
            rows(duck, "SET threads = 1; SET memory_limit = '2GB'");
            String now = rows(duck, "SELECT max(booked_at)::text FROM main.shipments")
                    .getFirst()
                    .getFirst();
            ProcessHandle node = ProcessHandle.of(Long.parseLong(args[2])).orElseThrow();
            List<double[]> all = new ArrayList<>();
            IO.println("%-32s %10s %7s %7s %7s".formatted("for each row", "rows", "ns", "bytes", "DuckDB"));
            for (String entry : Splitter.on("\n\n").split(Files.readString(Path.of(args[1])))) {
                List<String> lines = entry.lines().toList();
                String name = lines.getFirst().substring(3);
                if (lines.size() < 3 || !Pattern.compile(args[3]).matcher(name).find()) {
                    continue;
                }
                String ours = lines.get(1).replace("{now}", "timestamptz '" + now + "+00'");
                String theirs = lines.get(1).replace("{now}", "timestamp '" + now + "'");
                rows(duck, "USE main");
                long size = Long.parseLong(rows(duck, lines.get(2).replace("{now}", "timestamp '" + now + "'"))
                        .getFirst()
                        .getFirst());
                rows(duck, name.startsWith("T ") ? "USE tenant" : "USE main");
                Cost mirror = cost(live, ours, node, true);
                Cost peer = System.getenv("WITHOUT_DUCKDB") == null
                        ? cost(duck, theirs, ProcessHandle.current(), false)
                        : new Cost(0, 0);
                double[] each = {mirror.nanos / size, mirror.bytes / size, peer.nanos / size};
                all.add(each);
                IO.println("%-32s %10d %7.1f %7.2f %7.1f%s"
                        .formatted(
                                name,
                                size,
                                each[0],
                                each[1],
                                each[2],
                                rows(live, ours).equals(rows(duck, theirs)) ? "" : "  ANSWERS DIFFER"));
            }
            IntFunction<Double> mean = i -> Math.exp(all.stream()
                    .mapToDouble(each -> Math.log(each[i]))
                    .average()
                    .orElse(0));
            IO.println("%-32s %10s %7.1f %7.2f %7.1f"
                    .formatted("geometric mean", "", mean.apply(0), mean.apply(1), mean.apply(2)));
        }
    }

    /** In the order of the key, with times in UTC. The largest tenant's rows get tables of their own, as they have pages here. */
    private static void copy(Connection live, Connection duck, Path file) throws Exception {
        rows(duck, "SET memory_limit = '2GB'; CREATE SCHEMA tenant");
        for (var table : TABLES.entrySet()) {
            String columns = table.getValue()
                    .replaceAll("(\\w+) timestamp", "$1::timestamp")
                    .replaceAll(" (int8?|text|decimal\\(.*?\\))", "");
            try (var out = new BufferedOutputStream(Files.newOutputStream(file))) {
                live.unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyOut("COPY (SELECT %s FROM %s) TO STDOUT CSV".formatted(columns, table.getKey()), out);
            }
            rows(
                    duck,
                    "CREATE TEMP TABLE loaded (%2$s); COPY loaded FROM '%3$s' (HEADER false); CREATE TABLE %1$s AS FROM loaded ORDER BY 1; DROP TABLE loaded"
                            .formatted(table.getKey(), table.getValue(), file));
            Files.delete(file);
        }
        rows(duck, """
            CREATE TABLE tenant.shipments AS FROM main.shipments WHERE customer_id = 0;
            CREATE TABLE tenant.invoices AS FROM main.invoices WHERE customer_id = 0;
            CREATE TABLE tenant.line_items AS FROM main.line_items WHERE shipment_id IN (SELECT shipment_id FROM tenant.shipments) ORDER BY 1;
            CHECKPOINT""");
    }

    /** Of one run, in the best window. */
    private static Cost cost(Connection server, String query, ProcessHandle process, boolean isMirror)
            throws Exception {
        var best = new Cost(Double.MAX_VALUE, Double.MAX_VALUE);
        for (int window = 0; window < WINDOWS; window++) {
            double bytes = isMirror ? allocated() : 0;
            long nanos = processorNanos(process);
            int runs = 0;
            for (long end = System.nanoTime() + WINDOW.toNanos(); System.nanoTime() < end; runs++) {
                rows(server, query);
            }
            best = new Cost(
                    Math.min(best.nanos, (double) (processorNanos(process) - nanos) / runs),
                    Math.min(best.bytes, isMirror ? (allocated() - bytes) / runs : 0));
        }
        return best;
    }

    private static long processorNanos(ProcessHandle process) {
        return Stream.concat(Stream.of(process), process.descendants())
                .mapToLong(each ->
                        each.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
                .sum();
    }

    private static double allocated() throws Exception {
        String login = "tidewater:" + System.getenv("TIDEWATER_STATUS_PASSWORD");
        var request = HttpRequest.newBuilder(
                        URI.create("http://%s:%d/metrics".formatted(LIVE.getHost(), LIVE.getPort() + 2)))
                .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)));
        try (var client = HttpClient.newHttpClient()) {
            return client.send(request.build(), HttpResponse.BodyHandlers.ofString())
                    .body()
                    .lines()
                    .filter(line -> line.startsWith("tidewater_heap_allocated_bytes_total"))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum();
        }
    }

    /** In a form that both give alike. */
    private static List<List<String>> rows(Connection server, String query) throws SQLException {
        List<List<String>> rows = new ArrayList<>();
        try (var statement = server.createStatement()) {
            ResultSet found = statement.execute(query) ? statement.getResultSet() : null;
            while (found != null && found.next()) {
                List<String> row = new ArrayList<>();
                for (int i = 1; i <= found.getMetaData().getColumnCount(); i++) {
                    row.add(
                            switch (found.getObject(i)) {
                                case Double inexact ->
                                    new BigDecimal(inexact)
                                            .round(new MathContext(8))
                                            .stripTrailingZeros()
                                            .toPlainString();
                                case Timestamp time -> time.toLocalDateTime().toString();
                                case null, default -> found.getString(i);
                            });
                }
                rows.add(row);
            }
        }
        return rows;
    }
}
