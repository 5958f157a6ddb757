package io.tidewater.scan.history;

import static io.tidewater.table.history.HistoryColumns.joined;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.base.Environment;
import io.tidewater.scan.cache.Waits;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.PartTree;
import io.tidewater.scan.split.TableAt;
import io.tidewater.scan.split.TableParts;
import io.tidewater.table.history.Debt;
import io.tidewater.table.history.EndedRows;
import io.tidewater.table.history.HistoryColumns;
import io.tidewater.table.history.TableHistory;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.Descent;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.Mask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/** Lists the files that hold a table's versions. The list of a version's own files is made once for all snapshots on it. */
public final class HistoryParts {
    private record Listed(Object targets, TableHistory history, PartTree parts) {}

    private final DeleteVectors vectors;
    private final Cache<Integer, Listed> lists;
    private final Cache<Object, TimeSearch> times =
            Caffeine.newBuilder().executor(Runnable::run).maximumSize(256).build();

    public HistoryParts(Environment environment, DeleteVectors vectors) {
        this.vectors = vectors;
        lists = Caffeine.newBuilder()
                .executor(Runnable::run)
                .ticker(environment::nanoTime)
                .expireAfterAccess(Duration.ofMinutes(10))
                .build();
    }

    /** The times that have been looked up. For the same tables, their positions never change. */
    Cache<Object, TimeSearch> times() {
        return times;
    }

    /** Those that reads have wanted lately, which the caches are to keep. */
    public List<Part> inUse(int tableId) {
        Listed listed = lists.policy().getIfPresentQuietly(tableId);
        return listed == null ? List.of() : listed.parts.matching(_ -> true);
    }

    /**
     * Rows that are still owed show as if they had not been deleted. It may read the store.
     *
     * @param foreseen the history after the spans that follow the version
     */
    @SuppressWarnings("ReferenceEquality") // A version shares with the one before it whatever it leaves alone.
    TableParts of(MirrorState version, TableHistory foreseen, long batch) {
        TableSchema table = foreseen.table();
        TableHistory applied = version.histories().of(table).orElse(null);
        PartTree settled = PartTree.EMPTY;
        if (applied != null) {
            Map<Long, TargetFile> targets = version.table(table.id()).files();
            Listed known = lists.getIfPresent(table.id());
            if (known == null || known.targets != targets || known.history != applied) {
                PartTree earlier = known == null ? PartTree.EMPTY : known.parts;
                known = new Listed(targets, applied, earlier.next(list(targets.values(), applied)));
                lists.put(table.id(), known);
            }
            settled = known.parts;
        }
        List<Part> pending = new ArrayList<>(applied == null ? stored(foreseen) : List.of());
        foreseen.debts().stream()
                .skip(applied == null ? 0 : applied.debts().size())
                .flatMap(debt -> debt.rows().stream())
                .forEach(rows -> pending.add(Part.Feed.of(((EndedRows.All) rows).segment())));
        TableSchema columns = HistoryColumns.extended(
                table, joined(HistoryColumns.ALL, List.of(HistoryColumns.SEQUENCE, HistoryColumns.OPERATION)));
        return new TableParts(
                new TableAt(columns, true, batch, false, batch, List.of()), settled, pending, Optional.empty());
    }

    private List<Part> list(Collection<TargetFile> targets, TableHistory history) {
        Map<Extent, Part.Target> open = new LinkedHashMap<>();
        targets.stream()
                .sorted(Comparator.comparing(
                                (TargetFile target) -> target.lineage().kind())
                        .thenComparingLong(
                                target -> target.lineage().lastPosition().value()))
                .forEach(target -> open.put(
                        Extent.of(target.file()),
                        new Part.Target(
                                target.file(),
                                target.deletes(),
                                target.lineage().lastPosition().value())));
        for (Debt debt : history.debts()) {
            for (EndedRows rows : debt.rows()) {
                open.merge(
                        Extent.of(rows.file()),
                        new Part.Target(rows.file(), Deletes.of(rows.others(this::mask)), debt.after()),
                        this::showingBoth);
            }
        }
        return joined(stored(history), List.copyOf(open.values()));
    }

    private Part.Target showingBoth(Part.Target one, Part.Target other) {
        RoaringBitmap hidden = RoaringBitmap.and(
                mask(one.deletes()).bitmap(), mask(other.deletes()).bitmap());
        return new Part.Target(one.file(), Deletes.of(Mask.wrap(hidden)), one.recency());
    }

    private Mask mask(Deletes deletes) {
        return vectors.isAtHand(deletes) ? vectors.mask(deletes) : Waits.forStore(() -> vectors.mask(deletes));
    }

    private static List<Part> stored(TableHistory history) {
        Map<Integer, Descent> descents = new HashMap<>();
        return history.files().stream()
                .<Part>map(file -> file.copyId() == history.table().id()
                        ? new Part.Target(file.file(), Deletes.NONE, file.lastEnd())
                        : new Part.Feed(
                                new Segment(Segment.Kind.INSERTS, file.file(), 0, Optional.empty()),
                                file.file(),
                                descents.computeIfAbsent(file.copyId(), history.schemas()::descentOf)))
                .toList();
    }
}
