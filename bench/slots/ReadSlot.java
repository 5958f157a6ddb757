import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Reads one backlog from a PostgreSQL on this host in several ways, only counting, and prints what each costs its
 * processes. Run it with Tidewater's jars on the class path. Arguments: port, slot, and then ways such as {@code
 * stream:binary:whole}, {@code paced:text:whole} or {@code peek:binary:part0,part1}, with one copy of the slot for each
 * publication. The backlog must end in a transaction with a logical message whose prefix is {@code end}.
 */
final class ReadSlot {
    private record Cost(long rows, double user, double system) {}

    void main(String[] arguments) throws Exception {
        for (String way : List.of(arguments).subList(2, arguments.length)) {
            String[] parts = way.split(":");
            long start = System.nanoTime();
            try (var threads = Executors.newCachedThreadPool()) {
                List<Future<Cost>> readers = List.of(parts[2].split(",")).stream()
                        .map(publication -> threads.submit(
                                () -> read(arguments[0], arguments[1], parts[0], parts[1].equals("binary"), publication)))
                        .toList();
                var total = new Cost(0, 0, 0);
                for (Future<Cost> reader : readers) {
                    Cost cost = reader.get();
                    total = new Cost(total.rows + cost.rows, total.user + cost.user, total.system + cost.system);
                }
                System.out.printf(
                        "%s: %d rows, %.0f rows/s, user %.1f s, system %.1f s%n",
                        way, total.rows, total.rows * 1e9 / (System.nanoTime() - start), total.user, total.system);
            }
        }
    }

    private Cost read(String port, String original, String way, boolean binary, String publication) throws Exception {
        var settings = new Properties();
        settings.put("user", "postgres");
        settings.put("replication", "database");
        settings.put("preferQueryMode", "simple");
        settings.put("assumeMinServerVersion", "15");
        if (way.equals("paced")) {
            settings.put("socketFactory", "io.tidewater.postgres.stream.PacedSockets");
        }
        Connection connection = DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + port + "/postgres", settings);
        String pid = one(connection, "SELECT pg_backend_pid()");
        one(connection, "SELECT pg_copy_logical_replication_slot('%s', 'copy_%s', true)".formatted(original, pid));
        var copies = connection.unwrap(PGConnection.class).getCopyAPI();
        boolean peek = way.equals("peek");
        CopyOut messages = peek
                ? copies.copyOut("""
                        COPY (SELECT data FROM pg_logical_slot_peek_binary_changes('copy_%s', NULL, NULL, 'proto_version', '1',
                          'publication_names', '%s', 'messages', 'true', 'binary', '%s')) TO STDOUT (FORMAT binary)"""
                        .formatted(pid, publication, binary))
                : copies.copyDual("""
                        START_REPLICATION SLOT copy_%s LOGICAL 0/0 (proto_version '1', publication_names '%s', messages 'true', binary '%s')"""
                        .formatted(pid, publication, binary));
        long rows = 0;
        for (int offset = peek ? 6 : 25; ; ) {
            byte[] message = messages.readFromCopy();
            int type = message.length > offset ? message[offset] : 0;
            rows += type == 'I' || type == 'U' || type == 'D' ? 1 : 0;
            if (type == 'M' && new String(message, offset + 10, 4).equals("end\0")) {
                break;
            }
        }
        String[] status = Files.readString(Path.of("/proc", pid, "stat")).split(" ");
        connection.abort(Runnable::run);
        return new Cost(rows, Long.parseLong(status[13]) / 100.0, Long.parseLong(status[14]) / 100.0);
    }

    private static String one(Connection connection, String sql) throws SQLException {
        try (ResultSet row = connection.createStatement().executeQuery(sql)) {
            row.next();
            return row.getString(1);
        }
    }
}
