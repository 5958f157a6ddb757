package io.tidewater.query.system;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The rows of {@code pg_type} for PostgreSQL's own types. The first line of the file names their columns. */
final class BuiltInTypes {
    private static final Map<Integer, Map<String, String>> BY_OID = read();

    private BuiltInTypes() {}

    static Map<String, String> row(int oid) {
        return Objects.requireNonNull(BY_OID.get(oid), () -> "No built-in type has the oid " + oid);
    }

    private static Map<Integer, Map<String, String>> read() {
        List<List<String>> lines = SystemSchema.read("built_in_types.txt")
                .lines()
                .map(Splitter.on(' ')::splitToList)
                .toList();
        List<String> columns = lines.getFirst();
        return lines.stream()
                .skip(1)
                .collect(Collectors.toUnmodifiableMap(
                        line -> Integer.valueOf(line.getFirst()),
                        line -> Maps.toMap(columns, column -> line.get(columns.indexOf(column)))));
    }
}
