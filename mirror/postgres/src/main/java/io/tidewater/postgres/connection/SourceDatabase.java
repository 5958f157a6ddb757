package io.tidewater.postgres.connection;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Secret;
import io.tidewater.base.Settings;
import io.tidewater.postgres.install.Ownership;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.postgresql.util.PSQLState;

/**
 * The mirrored database.
 *
 * @param name of this mirror's schema, publication and replication slot there
 * @param messagePrefix of notices. A database keeps the one that it was installed with, though the cluster's key changes.
 * @param server the only one that connections may reach, if they must all see one history
 * @param environment the clock and threads of everything that works on it
 */
public record SourceDatabase(
        SourceUrl url, String name, String messagePrefix, Optional<Server> server, Environment environment) {
    /**
     * Every connection prints values alike, so that copy, stream and verify agree. And the server ends each transaction that
     * a frozen or cut-off process leaves open, with its snapshot and locks.
     */
    private static final String SESSION = """
            SET TimeZone = 'UTC'; SET IntervalStyle = postgres; SET extra_float_digits = 3; SET bytea_output = hex;
            SET search_path = pg_catalog; SET row_security = off; SET standard_conforming_strings = on; SET jit = off;
            SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off;
            SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = '15s';
            SET tcp_user_timeout = '15s';
            SET quote_all_identifiers = off; SET array_nulls = on; SET enable_tidscan = on;
            SET idle_session_timeout = 0; SET synchronous_commit = local; SET client_min_messages = warning;
            SET default_transaction_isolation = 'read committed'; SET default_transaction_read_only = off;
            SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('server_version_num')::int >= 170000""";

    private static final String NO_CONVERSION =
            "SELECT set_config('client_encoding', 'SQL_ASCII', false) WHERE getdatabaseencoding() <> 'UTF8'";

    private static final String LOGIN_SECONDS = "10";

    /** For a command, which runs on the real clock. */
    public static SourceDatabase of(ClusterConfig config) {
        return of(config, Environment.SYSTEM);
    }

    public static SourceDatabase of(ClusterConfig config, Environment environment) {
        String secret = Hashing.hmacSha256(config.secret(Secret.CLUSTER_KEY).getBytes(UTF_8))
                .hashString("postgres messages", UTF_8)
                .toString();
        // The databases of one server share the names of slots.
        String id = config.sourceName().isEmpty()
                ? config.id().toString().replace("-", "")
                : Hashing.sha256()
                        .hashString(config.id() + config.sourceName(), UTF_8)
                        .toString();
        return new SourceDatabase(
                SourceUrl.parse(config.get(Settings.SOURCE_URL)),
                "tidewater_" + id.substring(0, 12),
                "tidewater_" + secret.substring(0, 24),
                Optional.empty(),
                environment);
    }

    /** Its connections fail once that server has restarted, or its address leads to another. */
    public SourceDatabase on(Server primary) {
        return new SourceDatabase(url, name, messagePrefix, Optional.of(primary), environment);
    }

    /** With the prefix that the installed functions write. */
    public SourceDatabase asInstalled(SourceConnection link) {
        return new SourceDatabase(
                url,
                name,
                link.one("SELECT coalesce(@mirror@.message_prefix(), ?)", row -> row.getString(1), messagePrefix),
                server,
                environment);
    }

    public SourceDatabase only(String host) {
        return new SourceDatabase(url.only(host), name, messagePrefix, Optional.empty(), environment);
    }

    public Optional<SourceDatabase> standby() {
        return url.standby()
                .map(standby -> new SourceDatabase(standby, name, messagePrefix, Optional.empty(), environment));
    }

    public SourceConnection connect() {
        return connect(Map.of());
    }

    /** A connection whose calls fail if the server is silent for so long. */
    public SourceConnection connect(Duration patience) {
        return connect(Map.of("socketTimeout", Long.toString(patience.toSeconds())));
    }

    /** A connection that takes replication commands, and is {@linkplain #connectForDecoding for decoding}. */
    public SourceConnection connectForReplication(Map<String, String> driverOptions) {
        Map<String, String> options = new HashMap<>(driverOptions);
        options.putAll(Map.of("replication", "database", "preferQueryMode", "simple"));
        return connectForDecoding(options);
    }

    /**
     * A connection that gets text in the database's own encoding, and so is only for statements in ASCII. Otherwise any
     * role could make decoding fail, by a logical message whose prefix has no form in UTF-8.
     */
    SourceConnection connectForDecoding(Map<String, String> driverOptions) {
        Map<String, String> options = new HashMap<>(driverOptions);
        options.put("allowEncodingChanges", "true");
        // Capture stops reading while its queue is full, which that time-out would take for a lost peer.
        return connect(options, SESSION + "; RESET tcp_user_timeout; " + NO_CONVERSION);
    }

    SourceConnection connect(Map<String, String> driverOptions) {
        return connect(driverOptions, SESSION);
    }

    private SourceConnection connect(Map<String, String> driverOptions, String settings) {
        var properties = new Properties();
        // The driver remembers for so long which hosts failed, unless no other is left.
        properties.putAll(Map.of("ApplicationName", "tidewater", "tcpKeepAlive", "true", "hostRecheckSeconds", "600"));
        properties.setProperty("socketFactory", WatchedSockets.class.getName());
        properties.putAll(driverOptions);
        int patience = Integer.parseInt(properties.getProperty("socketTimeout", "0"));
        // A frozen host accepts connections, and would keep the driver from ever trying the next.
        properties.setProperty("socketTimeout", loginSeconds());
        SourceUrl address = server.map(it -> url.only(it.host())).orElse(url);
        try {
            var link = new SourceConnection(address.open(properties), name, environment);
            try {
                link.run(settings);
                server.ifPresent(expected -> requireRun(link, expected));
                Ownership.require(link);
                if (patience == 0) {
                    BackendWatch.start(this, link);
                }
                link.limitSilence(Duration.ofSeconds(patience));
            } catch (RuntimeException | SQLException e) {
                link.close();
                throw e;
            }
            return link;
        } catch (SQLException e) {
            throw new DatabaseException(inPlainWords(e));
        }
    }

    private SQLException inPlainWords(SQLException failure) {
        return String.valueOf(failure.getMessage()).endsWith("targetServerType: primary")
                ? new SQLException(
                        "Each host of %s that answers is a standby or read-only. The address must include the primary."
                                .formatted(url),
                        failure.getSQLState(),
                        failure)
                : failure;
    }

    private String loginSeconds() {
        return url.properties().getOrDefault("connectTimeout", LOGIN_SECONDS);
    }

    private static void requireRun(SourceConnection link, Server expected) {
        if (!Server.Run.of(link).equals(Optional.of(expected.run()))) {
            throw new DatabaseException(new SQLException(
                    "The server at %s has restarted or been replaced.".formatted(expected.host()),
                    PSQLState.CONNECTION_REJECTED.getState()));
        }
    }

    @Override
    public String toString() {
        return url.toString();
    }
}
