package io.tidewater.apply.indexes;

import static com.google.common.collect.Iterables.getOnlyElement;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.ThinnedChildren;
import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.testkit.FaultyStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class IndexSourceTest {
    /** A run's second pass labels rows by the parents that its first has asked for. */
    @Test
    void aFileThatTwoThreadsOpenAroundADeleteGainsNoRowsLater() {
        ThinnedChildren children = ThinnedChildren.create();
        Workbench bench = children.bench();
        TableState table = children.before().table(children.tableId());
        TargetFile older = getOnlyElement(table.files().values());
        TargetFile newer =
                getOnlyElement(children.after().table(table.id()).files().values());
        assertThat(newer.liveRows()).isLessThan(older.liveRows());
        var seen = new AtomicReference<>(newer);
        var source = new IndexSource(
                bench,
                new DeleteVectors(bench.environment(), bench.store(), 1 << 20),
                KeyDisk.NONE,
                children.before(),
                table.id(),
                getOnlyElement(table.indexes().values()).definition(),
                _ -> Optional.ofNullable(seen.get()));
        List<Loads.Share> whole = List.of(new Loads.Share(0, older, 0, 1, 0));
        Runnable threadThatLookedEarlier = () -> {
            seen.set(older);
            assertThat(liveRows(source, whole)).hasSize(older.liveRows());
            seen.set(newer);
        };
        children.store()
                .once(FaultyStore.Verb.GET, older.file().object(), threadThatLookedEarlier, FaultyStore.Fault.NONE);

        List<Integer> first = liveRows(source, whole);

        assertThat(liveRows(source, whole)).isNotEmpty().isSubsetOf(first);
    }

    private static List<Integer> liveRows(IndexSource source, List<Loads.Share> shares) {
        List<Integer> rows = new ArrayList<>();
        var _ = source.readHeld(shares, (_, group, _, live) -> {
            Arrays.stream(live).forEach(row -> rows.add(group.firstRow() + row));
            return true;
        });
        return rows;
    }
}
