package io.tidewater.postgres.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.rows.WrittenNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The stream has an object's name for a {@code regclass} or the like, and not its oid. That is only known to be its name
 * still if whatever has it now had it before the value was written.
 */
final class NameCheck {
    private static final int WRITERS_KEPT = 100_000;

    /** A call scans the catalog however few values it traces, so this one of a look traces all names of its type. */
    private static final int CALL_FOR_ALL = 8;

    /** See {@code trace_names} in {@code outline.sql}. */
    private record Trace(String value, boolean exists, List<Long> writers) {}

    private record Element(long type, String name) {}

    private final Receipts receipts;

    /** By type and value, as found since the last look. */
    private final Table<Long, String, Trace> traces = HashBasedTable.create();

    /** By a transaction that gave a name, an id that was given out after its commit. */
    private final Map<Long, Integer> committedBefore = new HashMap<>();

    /** The type of each call for traces since the last look. */
    private final Multiset<Long> calls = HashMultiset.create();

    private int valuesAsked;
    private long lastLook;

    NameCheck(Receipts receipts) {
        this.receipts = receipts;
    }

    /** @param look identifies the last one, which began after this transaction had committed */
    boolean holds(long type, Set<String> values, int transaction, long look) {
        if (values.size() >= WrittenNames.MOST_PER_TYPE) {
            return false;
        }
        if (look != lastLook || valuesAsked > WrittenNames.MOST_PER_TYPE) {
            lastLook = look;
            traces.clear();
            calls.clear();
            valuesAsked = 0;
        }
        List<String> untraced =
                values.stream().filter(value -> !traces.contains(type, value)).toList();
        List<Element> elements = calls.count(type) < CALL_FOR_ALL ? List.of() : elements(type, untraced);
        if (!elements.isEmpty()) {
            Set<String> names = elements.stream().map(Element::name).collect(Collectors.toSet());
            return areSound(type, Sets.difference(values, Set.copyOf(untraced)), transaction)
                    && holds(elements.getFirst().type(), names, transaction, look);
        }
        if (!untraced.isEmpty()) {
            valuesAsked += untraced.size();
            calls.add(type);
            trace(type, untraced);
            if (calls.count(type) == CALL_FOR_ALL) {
                trace(type, allNames(type));
            }
        }
        return areSound(type, values, transaction);
    }

    private boolean areSound(long type, Set<String> values, int transaction) {
        return values.stream()
                .map(value -> traces.get(type, value))
                .allMatch(trace -> trace != null
                        && trace.exists()
                        && trace.writers().stream().allMatch(writer -> isBefore(writer, transaction)));
    }

    /** Arrays can differ without end, but their elements recur. Empty if the values are no arrays. */
    private List<Element> elements(long type, List<String> values) {
        if (values.isEmpty()) {
            return List.of();
        }
        return receipts.link()
                .query(
                        "SELECT * FROM @mirror@.elements(?::oid, ?::bytea[])",
                        row -> new Element(row.getLong(1), new String(row.getBytes(2), UTF_8)),
                        type,
                        bytesOf(values));
    }

    private static byte[][] bytesOf(List<String> values) {
        return values.stream().map(value -> value.getBytes(UTF_8)).toArray(byte[][]::new);
    }

    private List<String> allNames(long type) {
        return receipts.link()
                .query("SELECT * FROM @mirror@.all_names(?::oid)", row -> new String(row.getBytes(1), UTF_8), type);
    }

    private boolean isBefore(long writer, int transaction) {
        Integer later = committedBefore.get(writer);
        return later != null && transaction - later > 0; // Ids wrap around.
    }

    private void trace(long type, List<String> values) {
        if (values.isEmpty()) {
            return;
        }
        List<Trace> found = receipts.link()
                .query(
                        "SELECT * FROM @mirror@.trace_names(?::oid, ?::bytea[])",
                        row -> new Trace(values.get(row.getInt(1) - 1), row.getBoolean(2), List.of((Long[])
                                row.getArray(3).getArray())),
                        type,
                        bytesOf(values));
        found.forEach(trace -> traces.put(type, trace.value(), trace));
        if (committedBefore.size() > WRITERS_KEPT) {
            committedBefore.clear();
        }
        List<Long> unknown = found.stream()
                .flatMap(trace -> trace.writers().stream())
                .filter(writer -> !committedBefore.containsKey(writer))
                .toList();
        if (!unknown.isEmpty()) {
            int now = (int) receipts.link().number("SELECT pg_current_xact_id()::text::bigint");
            unknown.forEach(writer -> committedBefore.put(writer, now));
        }
    }
}
