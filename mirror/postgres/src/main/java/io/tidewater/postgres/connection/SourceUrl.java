package io.tidewater.postgres.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.tidewater.base.UserError;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLState;

/** A libpq URL in the JDBC driver's terms. */
public record SourceUrl(String hosts, String database, ImmutableMap<String, String> properties) {
    private static final String TARGET = "targetServerType";
    private static final Pattern URL =
            Pattern.compile("postgres(?:ql)?://(?:([^:@/]*)(?::([^@/]*))?@)?([^/?@]+)(?:/([^?]*))?(?:\\?(.*))?");

    /** Neon's addresses have this for clients that do not name the host in TLS, as the driver does. */
    private static final Pattern NAMES_ENDPOINT = Pattern.compile("options=(endpoint|project)(=|%3[Dd])[\\w-]+");

    private static final ImmutableMap<String, String> DRIVER_NAMES = ImmutableMap.of(
            "user", "user",
            "password", "password",
            "sslmode", "sslmode",
            "sslrootcert", "sslrootcert",
            "sslcert", "sslcert",
            "sslkey", "sslkey",
            "sslpassword", "sslpassword",
            "channel_binding", "channelBinding",
            "connect_timeout", "connectTimeout",
            "application_name", "ApplicationName");

    public static SourceUrl parse(String url) {
        Matcher parts = URL.matcher(url);
        if (!parts.matches()) {
            // The text may hold a password, so it is not repeated.
            throw new UserError("The source's address must look like postgresql://user:password@host:5432/database.");
        }
        Map<String, String> properties = new HashMap<>();
        properties.put("user", parts.group(1) == null ? System.getProperty("user.name") : decode(parts.group(1)));
        String password = parts.group(2) == null ? System.getenv("PGPASSWORD") : decode(parts.group(2));
        if (password != null) {
            properties.put("password", password);
        }
        for (String option :
                Splitter.on('&').omitEmptyStrings().split(Objects.requireNonNullElse(parts.group(5), ""))) {
            List<String> pair = Splitter.on('=').limit(2).splitToList(option);
            String name = DRIVER_NAMES.get(pair.getFirst());
            if (name != null && pair.size() == 2) {
                properties.put(name, decode(pair.getLast()));
            } else if (!pair.getFirst().equals("target_session_attrs")
                    && !NAMES_ENDPOINT.matcher(option).matches()) {
                throw new UserError("The source's address has the option '%s'. It may have %s."
                        .formatted(pair.getFirst(), String.join(", ", DRIVER_NAMES.keySet())));
            }
        }
        String database =
                parts.group(4) == null || parts.group(4).isEmpty() ? properties.get("user") : decode(parts.group(4));
        return new SourceUrl(parts.group(3), requireNonNull(database), ImmutableMap.copyOf(properties));
    }

    public List<String> eachHost() {
        return Splitter.on(',').splitToList(hosts);
    }

    SourceUrl only(String host) {
        return new SourceUrl(host, database, properties);
    }

    /** The same address for reaching a standby, if it names several hosts. */
    Optional<SourceUrl> standby() {
        return Optional.of(hosts)
                .filter(it -> it.contains(","))
                .map(_ -> new SourceUrl(
                        hosts,
                        database,
                        ImmutableMap.<String, String>builder()
                                .putAll(properties)
                                .put(TARGET, "secondary")
                                .buildOrThrow()));
    }

    /**
     * The one way to connect. A pooler would hand whatever is set on a connection to the application, so nothing is sent
     * until it is ruled out. It greets a client before it has chosen a backend, and so must make up the process's number.
     */
    public Connection open(Properties driverOptions) throws SQLException {
        var options = new Properties();
        options.putAll(driverOptions);
        options.setProperty("assumeMinServerVersion", "15"); // Or the driver itself begins with a SET.
        Connection connection = DriverManager.getConnection(jdbcUrl(), options);
        try (var statement = connection.createStatement();
                ResultSet backend = statement.executeQuery("SELECT pg_catalog.pg_backend_pid()")) {
            if (!backend.next()
                    || backend.getInt(1)
                            != connection.unwrap(PGConnection.class).getBackendPID()) {
                throw new SQLException(
                        "%s leads to a connection pooler, such as PgBouncer. Give the server's own address."
                                .formatted(this),
                        PSQLState.CONNECTION_REJECTED.getState());
            }
            return connection;
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    /** Holds the credentials. Of several hosts it picks the primary, unless it is for a {@link #standby}. */
    String jdbcUrl() {
        var url = new StringJoiner(
                "&", "jdbc:postgresql://%s/%s?".formatted(hosts, URLEncoder.encode(database, UTF_8)), "");
        properties.forEach((name, value) -> url.add(name + "=" + URLEncoder.encode(value, UTF_8)));
        return (hosts.contains(",") && !properties.containsKey(TARGET) ? url.add(TARGET + "=primary") : url).toString();
    }

    @Override
    public String toString() {
        return hosts + "/" + database;
    }

    private static String decode(String text) {
        try {
            return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException _) {
            throw new UserError("The source's address has a % that is not followed by two hexadecimal digits.");
        }
    }
}
