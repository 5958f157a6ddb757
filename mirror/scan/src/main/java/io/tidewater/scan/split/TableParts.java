package io.tidewater.scan.split;

import io.tidewater.base.Position;
import io.tidewater.scan.ScanCounts;
import io.tidewater.scan.split.Predicate.Within;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All files of one table, or of its feed, at one position.
 *
 * @param settled the target files, or the applied part of a feed
 * @param pending the steps since then, or since the last truncation, in order
 * @param version what the target files are from, with their indexes
 */
public record TableParts(
        TableAt table,
        PartTree settled,
        List<? extends Part> pending,
        Optional<TableState> version,
        KeySieve pendingSieve) {
    public TableParts(TableAt table, PartTree settled, List<? extends Part> pending, Optional<TableState> version) {
        this(table, settled, pending, version, new KeySieve());
    }

    /**
     * A table that is nothing but these files. None of them counts as recent.
     *
     * @param schema its id is negative, as no mirrored table's is
     */
    public static TableParts of(TableSchema schema, List<DataFile> files) {
        List<Part> parts = files.stream()
                .<Part>map(file -> new Part.Target(file, Deletes.NONE, -1))
                .toList();
        return new TableParts(
                new TableAt(schema, false, 0, true, 0, List.of()),
                PartTree.EMPTY.next(parts),
                List.of(),
                Optional.empty());
    }

    public List<Part> all() {
        return matching(_ -> true);
    }

    /** The parts that pass a test which also passes any set of parts that holds one of them. */
    public List<Part> matching(Predicate<Statistics> test) {
        return matching(test, null);
    }

    /** @param key implied by the test */
    List<Part> matching(Predicate<Statistics> test, @Nullable Within key) {
        List<Part> parts = new ArrayList<>();
        settled.collect(test, key, parts);
        for (Part part : pendingSieve.sift(pending, key)) {
            if (test.test(part)) {
                parts.add(part);
            }
        }
        return parts;
    }

    /** Equal only for the same rows: those whose last change is in one file, or that have the same target files alone. Inside a batch, earlier files may be cut too. */
    public Object contents(Position position) {
        return List.of(
                table.schema(),
                table.wholeBatch() ? Position.ZERO : position,
                pending.isEmpty() ? settled : pending.getLast().identity());
    }

    /** The counts of a scan that has read nothing. */
    public ScanCounts allSkipped() {
        long files = settled.fileCount() + pending.size();
        long rows = settled.rowCount();
        for (Part part : pending) {
            rows += part.rows();
        }
        return new ScanCounts(files, pending.size(), files, rows, rows, 0, 0);
    }
}
