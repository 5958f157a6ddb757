package io.tidewater.scan.page;

import static java.util.Objects.requireNonNull;

import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.tail.TailWindow;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TableIndex;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One index at one position. It divides the table's rows between the index's runs, the tail and a plain scan of the rest, so that
 * each is read once. Without a tail, the rest includes the pending segments.
 */
public final class IndexView {
    private final Object identity = new Object();
    private final TableParts parts;
    private final TableIndex index;
    private final TableCaches caches;
    private final @Nullable TailWindow window;
    private final Coverage coverage;
    private final TableParts rest;
    private final TableView files;
    private final List<Column> keyColumns;
    private final Column column;
    private final boolean isVouchedFor;

    IndexView(TableParts parts, TableIndex index, @Nullable TailWindow window, TableCaches caches) {
        this.parts = parts;
        this.index = index;
        this.caches = caches;
        this.window = window;
        coverage = caches.of(schema().id()).coverage(parts, index, window == null ? Long.MAX_VALUE : window.position());
        rest = new TableParts(
                parts.table(),
                coverage.uncovered(),
                window == null ? parts.pending() : List.<Part>of(),
                Optional.empty());
        files = caches.view(parts.table());
        keyColumns = schema().keyColumns();
        column = parts.table().column(index.definition().columnId());
        isVouchedFor = coverage.runs().stream().allMatch(this::isVouchedFor);
    }

    public TableParts parts() {
        return parts;
    }

    public TableIndex index() {
        return index;
    }

    /** The one that the index searches. */
    public Column column() {
        return column;
    }

    public long coveredRows() {
        return coverage.coveredRows();
    }

    public boolean hasTail() {
        return window != null;
    }

    /** What {@code EXPLAIN} says of it. */
    public String describe(boolean covering) {
        return "%s on %s, in %d runs, for %d files%s"
                .formatted(
                        covering ? "covering index" : "index",
                        column().name(),
                        coverage.runs().size(),
                        coverage.covered().size(),
                        window == null ? "" : ", with the tail");
    }

    /** Whether strays vouch for all its runs. */
    boolean isVouchedFor() {
        return isVouchedFor;
    }

    /** The labels of format 4 are not those of tenants. */
    boolean isVouchedFor(IndexRun run) {
        return run.packed() && index.strays().vouchesFor(run);
    }

    /** Stands for it, without keeping its tail alive. */
    Object identity() {
        return identity;
    }

    TableSchema schema() {
        return parts.table().schema();
    }

    List<Column> keyColumns() {
        return keyColumns;
    }

    TableCaches caches() {
        return caches;
    }

    @Nullable
    TailWindow window() {
        return window;
    }

    List<IndexRun> runs() {
        return coverage.runs();
    }

    TableParts rest() {
        return rest;
    }

    TableView files() {
        return files;
    }

    RunFiles filesOf(IndexRun run) {
        return requireNonNull(coverage.filesByRun().get(run.id()));
    }

    /** Does early what the first queries of a version would for each file, as far as the deletes are at hand. */
    void prepare() {
        coverage.filesByRun().values().forEach(run -> run.prepare(files));
    }
}
