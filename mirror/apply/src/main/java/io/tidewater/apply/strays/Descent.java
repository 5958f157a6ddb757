package io.tidewater.apply.strays;

import static java.util.Objects.requireNonNull;

import io.tidewater.apply.keys.ColumnCache;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.LinkPairs;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Strays.Doubts;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.Mask;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Goes down from doubted ancestors of any level to the parents below them. The columns on the way are on the node's disk. */
record Descent(Workbench bench, ColumnCache columns, DeleteVectors vectors, MirrorState state) {
    private record Found(TargetFile file, int row, long[] labels) {}

    /** Each with the label of its tenant, as {@link Doubts} have it. Empty if they are too many. */
    Optional<LinkPairs> parents(ChildIndex child, List<Doubts> doubts) {
        Optional<LinkPairs> reached = Optional.of(LinkPairs.NONE);
        for (int level = child.edges().size() - 1; level >= 0 && reached.isPresent(); level--) {
            var all = new LinkPairs.Builder().addAll(reached.get());
            for (Doubts some : doubts) {
                all.addAll(some.level() == level ? some.ancestors() : LinkPairs.NONE);
            }
            reached =
                    level == 0 ? Optional.of(all.build()) : below(child.edges().get(level), all.build());
        }
        return reached;
    }

    private Optional<LinkPairs> below(Edge edge, LinkPairs uppers) {
        TableState table = state.table(edge.lowerTableId());
        Column referring = table.schema().column(edge.lowerColumnId()).orElseThrow();
        List<TargetFile> files = table.files().values().stream()
                .filter(file -> mayRefer(file.file().stats(referring), uppers))
                .toList();
        var room = new AtomicLong(bench.limits().departures());
        List<Found> found = bench
                .computeAside(files, bench.limits().parallelism(), file -> referrers(file, referring, uppers, room))
                .stream()
                .flatMap(List::stream)
                .toList();
        if (room.get() < 0) {
            return Optional.empty();
        }
        var rows = new FileRows();
        found.forEach(it -> rows.add(it.file.file(), it.row));
        long[] keys = new long[rows.size()];
        rows.read(
                bench,
                columns,
                table.schema().keyColumns().getFirst(),
                (place, values, index) -> keys[place] = Labels.code(requireNonNull(values.value(index))));
        var lowers = new LinkPairs.Builder();
        for (int place = 0; place < keys.length; place++) {
            for (long label : found.get(place).labels) {
                lowers.add(keys[place], label);
            }
        }
        return Optional.of(lowers.build());
    }

    private List<Found> referrers(TargetFile file, Column referring, LinkPairs uppers, AtomicLong room) {
        List<Found> found = new ArrayList<>();
        Mask deleted = vectors.mask(file.deletes());
        columns.read(
                file.file(),
                referring,
                group -> room.get() >= 0 && mayRefer(group.stats(referring), uppers),
                (group, values) -> {
                    long[] codes = Labels.codes(values);
                    for (int i = 0; i < group.rows(); i++) {
                        if (!values.isNull(i)
                                && uppers.hasLink(codes[i])
                                && !deleted.hides(group.firstRow() + i)
                                && room.decrementAndGet() >= 0) {
                            found.add(new Found(file, group.firstRow() + i, uppers.labelsOf(codes[i])));
                        }
                    }
                });
        return found;
    }

    private static boolean mayRefer(ColumnStats stats, LinkPairs uppers) {
        return (stats.min() instanceof Value.OfLong(long least) && stats.max() instanceof Value.OfLong(long most))
                ? uppers.hasLinkWithin(least, most)
                : !uppers.isEmpty();
    }
}
