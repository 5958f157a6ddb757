package io.tidewater.testkit.corpus;

import com.google.common.io.Resources;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;

/** The shop, the subscription service, and the files of queries about them. */
public final class Corpus {
    private Corpus() {}

    /** An empty database that sorts by bytes and knows Unicode's letter cases, as Tidewater does. */
    public static void createDatabase(TestPostgres postgres, String name) throws SQLException {
        createDatabase(postgres, name, "C");
    }

    /** The same, with the order and letter cases of a locale. */
    public static void createDatabase(TestPostgres postgres, String name, String locale) throws SQLException {
        try (Connection admin = postgres.connect("postgres")) {
            execute(
                    admin,
                    "CREATE DATABASE %s TEMPLATE template0 LC_COLLATE '%s' LC_CTYPE '%s'"
                            .formatted(name, locale, locale.equals("C") ? "C.UTF-8" : locale));
        }
    }

    public static void createShop(Connection postgres) throws SQLException {
        execute(postgres, resource(Corpus.class, "schema.sql"));
    }

    public static void createService(Connection postgres) throws SQLException {
        execute(postgres, resource(Corpus.class, "service.sql"));
    }

    public static void changeShop(Connection postgres) throws SQLException {
        execute(postgres, resource(Corpus.class, "changes.sql"));
    }

    /** The queries of a file beside this class, such as {@code ordinary}. */
    public static List<Probe> queries(String name) {
        return resource(Corpus.class, name + ".sql")
                .lines()
                .filter(line -> !line.isBlank() && !line.startsWith("--"))
                .map(Probe::parse)
                .toList();
    }

    /** The text of those queries that the mirror is known to refuse. */
    public static List<String> refusedAmong(List<Probe> probes, String zone) {
        List<String> refused = Stream.concat(
                        queries("refused").stream(),
                        zone.equals("UTC") ? Stream.of() : queries("refused-outside-utc").stream())
                .map(Probe::sql)
                .toList();
        return probes.stream().map(Probe::sql).filter(refused::contains).toList();
    }

    public static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    public static String resource(Class<?> neighbour, String name) {
        try {
            return Resources.toString(Resources.getResource(neighbour, name), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
