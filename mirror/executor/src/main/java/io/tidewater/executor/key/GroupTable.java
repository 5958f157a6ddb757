package io.tidewater.executor.key;

import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Numbers the groups of block after block, and shows each one's keys as its first row had them. */
public final class GroupTable {
    private final KeyTable table = new KeyTable();

    /** For each key that others decide, or whose equal values can look different. */
    private final List<@Nullable Appender> copies = new ArrayList<>();

    private final int numbered;

    /** @param numbered so many first keys decide the others, as a table's primary key does its columns */
    public GroupTable(int numbered) {
        this.numbered = numbered;
    }

    /** The group of each row, in an array that may be longer. There is at least one key. */
    public int[] add(List<Vector> keys) {
        int before = table.count();
        int[] groups = table.add(keys.size() == numbered ? keys : keys.subList(0, numbered));
        for (int i = 0; i < keys.size(); i++) {
            if (i == copies.size()) {
                Representation of = keys.get(i).representation();
                boolean varies =
                        of == Representation.FLOAT || of == Representation.DECIMAL || of == Representation.BOXED;
                copies.add(varies || i >= numbered ? Appender.of(of, table.count()) : null);
            }
            Appender copy = copies.get(i);
            if (copy != null) {
                copy.addAll(keys.get(i).take(Groups.firstRows(groups, before, table.count())));
            }
        }
        return groups;
    }

    public int count() {
        return table.count();
    }

    /** With a row for each group. */
    public List<Vector> keys() {
        List<Vector> keys = new ArrayList<>(copies.size());
        for (Appender copy : copies) {
            keys.add(copy == null ? table.column(keys.size()) : copy.vector());
        }
        return keys;
    }

    public long retainedBytes() {
        long bytes = table.retainedBytes();
        for (Appender copy : copies) {
            bytes += copy == null ? 0 : copy.retainedBytes();
        }
        return bytes;
    }
}
