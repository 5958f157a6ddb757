package io.tidewater.apply.keys;

import static com.google.common.collect.Iterables.getOnlyElement;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.ThinnedChildren;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.vector.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ColumnCacheTest {
    /** As when a table gets its tenant column later than its rows. */
    @ParameterizedTest
    @EnumSource(names = {"BIGINT", "UUID"})
    void readsAColumnThatIsNewerThanItsFile(ColumnType.Kind kind) {
        ThinnedChildren children = ThinnedChildren.create();
        DataFile file = getOnlyElement(
                        children.before().table(children.tableId()).files().values())
                .file();
        var added = new Column(20, "tenant", ColumnType.of(kind), true);
        var cache = new ColumnCache(children.bench(), KeyDisk.NONE);

        for (int time = 0; time < 2; time++) {
            List<ColumnVector> read = new ArrayList<>();
            cache.read(file, added, group -> group.stats(added).min() == null, (_, values) -> read.add(values));
            assertThat(read.stream().mapToInt(ColumnVector::nullCount).sum()).isEqualTo(file.rows());
        }
    }
}
