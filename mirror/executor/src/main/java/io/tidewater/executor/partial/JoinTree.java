package io.tidewater.executor.partial;

import io.tidewater.executor.partial.LinkedTables.Link;
import io.tidewater.scan.run.ChunkRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A join as seen from one of its tables. Each joined row belongs to one row of that root, so the root's rows can be taken in any portions. */
record JoinTree(int root, List<Link> links) {
    /** From the largest table that will do, since one of its rows stands for the fewest joined ones. */
    static Optional<JoinTree> of(LinkedTables tables, List<ChunkRows> rows) {
        return IntStream.range(0, rows.size())
                .boxed()
                .sorted(Comparator.comparingLong(table -> -rows.get(table).size()))
                .flatMap(root -> tables.treeFrom(root).map(links -> new JoinTree(root, links)).stream())
                .findFirst();
    }

    /** Rows of the root that both versions of the tables have, with the same partners. */
    ChunkRows unchanged(List<ChunkRows> before, List<ChunkRows> now) {
        List<ChunkRows> same = new ArrayList<>();
        for (int table = 0; table < now.size(); table++) {
            same.add(now.get(table).without(now.get(table).without(before.get(table))));
        }
        for (Link link : links.reversed()) {
            ChunkRows children = same.get(link.child());
            List<ChunkRows> changed = List.of(
                    before.get(link.child()).without(children),
                    now.get(link.child()).without(children));
            ChunkRows parents = same.get(link.parent());
            same.set(
                    link.parent(), parents.without(parents.matching(link.parentColumn(), changed, link.childColumn())));
        }
        return same.get(root);
    }

    /** For each table, at least the rows that these of the root are joined to. */
    List<ChunkRows> withPartners(ChunkRows roots, List<ChunkRows> tables) {
        List<ChunkRows> taken = new ArrayList<>(tables);
        taken.set(root, roots);
        for (Link link : links) {
            taken.set(
                    link.child(),
                    tables.get(link.child())
                            .matching(link.childColumn(), List.of(taken.get(link.parent())), link.parentColumn()));
        }
        return taken;
    }
}
