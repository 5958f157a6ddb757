package io.tidewater.engine.spread;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.scan.Batch;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.LongVector;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GatheredRowsTest {
    private static final Column JOINED = new Column(9, "id", ColumnType.of(ColumnType.Kind.BIGINT), false);

    @Test
    void fewValuesNarrowAJoinedScanByTheirList() {
        assertThat(partners(5, 3, 5)).isEqualTo(new Filter.In(9, List.of(new Value.OfLong(5), new Value.OfLong(3))));
        assertThat(partners()).isEqualTo(Filter.FALSE);
    }

    @Test
    void manyValuesNarrowAJoinedScanByTheirRange() {
        assertThat(partners(LongStream.rangeClosed(-1, 500_000).toArray()))
                .isEqualTo(new Filter.Range(
                        9,
                        new Filter.Bound(new Value.OfLong(-1), true),
                        new Filter.Bound(new Value.OfLong(500_000), true)));
    }

    private static Filter partners(long... values) {
        var rows = new GatheredRows(
                List.of(new Relation.Attribute(2, "c2", SqlType.INT8)),
                List.of(new Batch(values.length, List.of(LongVector.of(values)))));
        return rows.partnersBy(2, JOINED);
    }
}
