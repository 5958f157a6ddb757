package io.tidewater.query.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Position;
import io.tidewater.scan.slice.Tenants;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Feed;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;

class BuiltIndexTest {
    /** Only a newly built index starts a pass over the tenants, and a pass leaves out one with more runs. */
    @Test
    void anIndexCountsAsBuiltOnlyOnceItsRunsAreMerged() {
        assertThat(isBuiltWith(Tenants.MOST_RUNS + 1)).isFalse();
        assertThat(isBuiltWith(Tenants.MOST_RUNS)).isTrue();
    }

    private static boolean isBuiltWith(int runCount) {
        TreePMap<Long, IndexRun> runs = TreePMap.empty();
        for (long id = 0; id < runCount; id++) {
            runs = runs.plus(id, new IndexRun(List.of(), List.of(), List.of(), IndexRun.Labelled.NEVER));
        }
        var schema = new TableSchema(
                1,
                1,
                "public",
                "orders",
                List.of(new Column(1, "id", ColumnType.of(ColumnType.Kind.BIGINT), true)),
                List.of(1));
        return Tenants.isBuilt(
                new TableIndex(new IndexDefinition(1, 1, List.of(1), true, 0), runs),
                new TableState(
                        schema,
                        false,
                        TreePMap.empty(),
                        0,
                        Feed.startingAt(Position.ZERO),
                        TreePMap.empty(),
                        TreePMap.empty()));
    }
}
