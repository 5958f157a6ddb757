package io.tidewater.scan.run;

import io.tidewater.scan.split.Estimates;
import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.schema.Column;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Learns, as a scan goes on, which columns are worth fetching before its filter has run. */
final class Wanted {
    /** A request for one chunk costs about as much as the bytes of this many more. */
    private static final int GROUPS_PER_REQUEST = 16;

    /** Old files may have only rows that are hidden, and new ones none. So it goes by about so many of the last groups. */
    private static final int MEMORY = 4 * GROUPS_PER_REQUEST;

    private final List<Column> filtered;
    private final List<Column> all;

    /** Whether it asks for so few keys that hardly any group has one, however many in a row have had. */
    private final boolean findsLittle;

    private final AtomicInteger taken = new AtomicInteger();

    // Each group takes one away, and adds a request's worth if it has rows that pass, or that are found.
    private final AtomicInteger passed = new AtomicInteger(GROUPS_PER_REQUEST);
    private final AtomicInteger found = new AtomicInteger(GROUPS_PER_REQUEST);

    Wanted(Split split) {
        findsLittle =
                (long) Estimates.keysAskedFor(split) * GROUPS_PER_REQUEST * ParquetWriter.ROW_GROUP_ROWS < split.rows();
        filtered = split.filter()
                .conditions()
                .map(Predicate.OnColumn::column)
                .distinct()
                .toList();
        all = Stream.concat(filtered.stream(), split.columns().stream())
                .distinct()
                .toList();
    }

    List<Column> all() {
        return all;
    }

    List<Column> filtered() {
        return filtered;
    }

    List<Column> ahead() {
        return found.get() > 0 && !findsLittle ? all : filtered;
    }

    boolean oftenPasses() {
        return passed.get() > 0 && !findsLittle;
    }

    int taken() {
        return taken.get();
    }

    void noteTaken() {
        taken.incrementAndGet();
        add(passed, -1);
        add(found, -1);
    }

    void notePassed() {
        add(passed, GROUPS_PER_REQUEST);
    }

    void noteFound() {
        add(found, GROUPS_PER_REQUEST);
    }

    private static void add(AtomicInteger credit, int more) {
        credit.updateAndGet(before -> Math.clamp(before + more, -MEMORY, MEMORY));
    }
}
