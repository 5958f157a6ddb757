package io.tidewater.table.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.table.key.Key;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.vector.BytesVector;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExactnessTest {
    private static final ColumnType BIGINT = ColumnType.of(ColumnType.Kind.BIGINT);
    private static final Column ID = new Column(1, "id", BIGINT, false);

    /** As format 3 left a column whose older values it could not convert. */
    private static final Column RETYPED = new Column(2 + Column.ID_STEP, "n", BIGINT, true);

    @Test
    void aValueFromBeforeAnUnrecordedChangeOfTypeIsAFlaw() {
        Exactness older = ofTwoRows(2, 1);

        assertThat(older.isInDoubt(ID)).isFalse();
        assertThat(older.isInDoubt(RETYPED)).isTrue();
        assertThat(older.flaws(RETYPED, _ -> BytesVector.of("insert", "delete")))
                .singleElement()
                .satisfies(flaw ->
                        assertThat(IntStream.range(0, 2).filter(flaw.rows())).containsExactly(0));
    }

    @Test
    void nullsAndLaterValuesAndOtherColumnsAreNone() {
        assertThat(ofTwoRows(2, 2).isInDoubt(RETYPED)).isFalse();
        assertThat(ofTwoRows(RETYPED.id(), 0).isInDoubt(RETYPED)).isFalse();
        assertThat(ofTwoRows(3, 0).isInDoubt(RETYPED)).isFalse();
    }

    private static Exactness ofTwoRows(int columnId, int nulls) {
        List<ColumnStats> stats = List.of(
                new ColumnStats(ID.id(), 0, 0, null, null),
                new ColumnStats(columnId, nulls, 0, null, null),
                new ColumnStats(ChangeColumns.OPERATION.id(), 0, 0, null, null));
        var key = new Key(new byte[] {1});
        return new Exactness(
                new TableSchema(1, 2, "public", "t", List.of(ID, RETYPED), List.of(1)),
                Descent.NONE,
                new Segment(
                        Segment.Kind.REWRITES,
                        new DataFile("file", 0, 1, false, 0, 0, 2, 0, KeyRange.enclosing(key, key), stats),
                        0,
                        Optional.empty()));
    }
}
