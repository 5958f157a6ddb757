package io.tidewater.cli.node;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import io.tidewater.base.ClusterConfig;
import io.tidewater.cli.cluster.Addresses;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The status page's tables and statements. It asks a query node, since the mirror's state is too large for every node to
 * load, and no more often for many viewers than for one. A list is absent while no query node answers.
 */
final class MirrorFigures {
    private static final Logger LOG = LoggerFactory.getLogger(MirrorFigures.class);

    private static final String TABLES = """
            SELECT t.schema, t.name, t.target_rows, t.target_files, t.target_bytes, coalesce(i.bytes, 0)
            FROM pg_tidewater.tables t
            LEFT JOIN (SELECT schema, table_name, sum(bytes) AS bytes FROM pg_tidewater.indexes GROUP BY 1, 2) i
              ON i.schema = t.schema AND i.table_name = t.name
            ORDER BY 5 DESC, t.id""";

    /** Without the page's own. */
    private static final String STATEMENTS = """
            SELECT queryid, query, sum(calls), sum(errors), sum(total_exec_time) / sum(calls), sum(total_work_time)
            FROM pg_tidewater.statements
            WHERE user_name <> current_user OR query NOT LIKE '%pg_tidewater.%'
            GROUP BY 1, 2 ORDER BY 6 DESC, 1 LIMIT 10""";

    private static final String VOCABULARY = """
            SELECT word FROM pg_catalog.pg_get_keywords()
            UNION SELECT schema FROM pg_tidewater.tables
            UNION SELECT nspname::text FROM pg_catalog.pg_namespace
            UNION SELECT relname::text FROM pg_catalog.pg_class
            UNION SELECT attname::text FROM pg_catalog.pg_attribute
            UNION SELECT typname::text FROM pg_catalog.pg_type""";

    record TableSize(String schema, String name, long rows, int files, long bytes, long indexBytes) {}

    /** @param queryid as text, since JavaScript would round the number */
    record StatementCost(String queryid, String query, long calls, long errors, double meanMs, double workMs) {}

    private interface RowReader<T> {
        T read(ResultSet row) throws SQLException;
    }

    private final Supplier<ClusterConfig> config;
    private final Supplier<Optional<List<TableSize>>> tables =
            Suppliers.memoizeWithExpiration(this::readTables, Duration.ofSeconds(2));
    private final Supplier<Optional<List<StatementCost>>> statements =
            Suppliers.memoizeWithExpiration(this::readStatements, Duration.ofSeconds(10));

    /** Reading the whole catalog is dear. Until the next time, a new name is taken for an alias. */
    private final Cache<String, AliasMask> masks =
            Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(2)).build();

    MirrorFigures(Supplier<ClusterConfig> config) {
        this.config = config;
    }

    /** Largest first. */
    Optional<List<TableSize>> tables() {
        return tables.get();
    }

    /** Those that have computed for longest. */
    Optional<List<StatementCost>> statements() {
        return statements.get();
    }

    private Optional<List<TableSize>> readTables() {
        return ask(
                TABLES,
                row -> new TableSize(
                        row.getString(1),
                        row.getString(2),
                        row.getLong(3),
                        row.getInt(4),
                        row.getLong(5),
                        row.getLong(6)));
    }

    private Optional<List<StatementCost>> readStatements() {
        return Optional.ofNullable(masks.getIfPresent(VOCABULARY))
                .or(this::readMask)
                .flatMap(mask -> ask(
                        STATEMENTS,
                        row -> new StatementCost(
                                row.getString(1),
                                mask.apply(row.getString(2)),
                                row.getLong(3),
                                row.getLong(4),
                                row.getDouble(5),
                                row.getDouble(6))));
    }

    private Optional<AliasMask> readMask() {
        Optional<AliasMask> mask =
                ask(VOCABULARY, row -> row.getString(1)).map(words -> new AliasMask(Set.copyOf(words)));
        mask.ifPresent(read -> masks.put(VOCABULARY, read));
        return mask;
    }

    private <T> Optional<List<T>> ask(String sql, RowReader<T> reader) {
        var patience = new Properties();
        patience.setProperty("connectTimeout", "2");
        patience.setProperty("sslResponseTimeout", "2000");
        patience.setProperty("socketTimeout", "15");
        try (Connection applied =
                        DriverManager.getConnection(new Addresses(config.get()).mirrorJdbcUrl("applied", 0), patience);
                Statement statement = applied.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            List<T> all = new ArrayList<>();
            while (rows.next()) {
                all.add(reader.read(rows));
            }
            return Optional.of(all);
        } catch (SQLException e) {
            LOG.debug("No query node answered the status page", e);
            return Optional.empty();
        }
    }
}
