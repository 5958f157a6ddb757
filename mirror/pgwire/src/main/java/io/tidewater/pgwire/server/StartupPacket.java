package io.tidewater.pgwire.server;

import com.google.common.base.Splitter;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What a client asks for when it connects.
 *
 * @param unknownOptions protocol extensions, all of which are declined
 */
record StartupPacket(String user, String database, Map<String, String> settings, List<String> unknownOptions) {
    private static final Splitter ARGUMENTS =
            Splitter.onPattern("(?<!\\\\)\\s+").omitEmptyStrings();

    static StartupPacket read(MessageReader in) {
        Map<String, String> given = new LinkedHashMap<>();
        for (String name = in.readString(); !name.isEmpty(); name = in.readString()) {
            given.put(name, in.readString());
        }
        String user = given.remove("user");
        if (user == null || user.isEmpty()) {
            throw new PgException(SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "no user name in the startup packet");
        }
        String replication = given.remove("replication");
        if (replication != null && !replication.matches("(?i)false|off|no|0")) {
            throw PgException.unsupported("a replication connection");
        }
        String database = given.remove("database");
        List<String> extensions =
                given.keySet().stream().filter(name -> name.startsWith("_pq_.")).toList();
        extensions.forEach(given::remove);
        Map<String, String> settings = parseOptions(Objects.requireNonNullElse(given.remove("options"), ""));
        settings.putAll(given);
        return new StartupPacket(user, database == null || database.isEmpty() ? user : database, settings, extensions);
    }

    /** Reads settings in the forms {@code -c name=value} and {@code --name=value}. */
    private static Map<String, String> parseOptions(String options) {
        Map<String, String> settings = new LinkedHashMap<>();
        for (String argument : ARGUMENTS.split(options)) {
            String setting = argument.replaceFirst("^(-c|--)", "").replaceAll("\\\\(.)", "$1");
            int equals = setting.indexOf('=');
            if (equals > 0) {
                settings.put(setting.substring(0, equals).replace('-', '_'), setting.substring(equals + 1));
            } else if (!setting.isEmpty()) {
                throw new PgException(SqlState.SYNTAX_ERROR, "invalid connection option: " + argument);
            }
        }
        return settings;
    }
}
