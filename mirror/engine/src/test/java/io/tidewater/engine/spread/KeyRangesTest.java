package io.tidewater.engine.spread;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.split.Predicate;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.Statistics;
import io.tidewater.scan.split.TableAt;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyRangesTest {
    private record Rows(int rows, Value min, Value max) implements Statistics {
        Rows(int rows, long min, long max) {
            this(rows, new Value.OfLong(min), new Value.OfLong(max));
        }

        @Override
        public long recency() {
            return 0;
        }

        @Override
        public ColumnStats stats(Column column) {
            return new ColumnStats(column.id(), 0, 0, min, max);
        }
    }

    @Test
    void cutsFollowTheRowsAndNotTheSpanOfTheKeys() {
        List<Value> cuts =
                cuts(ColumnType.Kind.BIGINT, 3, new Rows(5000, 0, 4999), new Rows(1000, 5000, Long.MAX_VALUE));

        assertThat(cuts).map(cut -> ValueOrder.number(cut) / 100).containsExactly(20L, 40L);
    }

    @Test
    void cutsOfUuidsAreUuids() {
        byte[] max = new byte[16];
        Arrays.fill(max, (byte) -1);

        List<Value> cuts =
                cuts(ColumnType.Kind.UUID, 4, new Rows(1024, new Value.OfBytes(new byte[16]), new Value.OfBytes(max)));

        assertThat(cuts).map(cut -> ValueOrder.bytes(cut)[0] & 0xff).containsExactly(0x40, 0x80, 0xc0);
        assertThat(cuts).allMatch(cut -> ValueOrder.bytes(cut).length == 16);
    }

    @Test
    void anEmptyTableHasOneRange() {
        assertThat(cuts(ColumnType.Kind.BIGINT, 4)).isEmpty();
    }

    private static List<Value> cuts(ColumnType.Kind kind, int count, Rows... files) {
        var schema = new TableSchema(
                1, 1, "public", "t", List.of(new Column(1, "id", ColumnType.of(kind), false)), List.of(1));
        var split =
                new Split(new TableAt(schema, false, 1, true, 1, List.of()), Predicate.All.TRUE, List.of(), List.of());
        return KeyRanges.of(split, List.of(files), count).cuts();
    }
}
