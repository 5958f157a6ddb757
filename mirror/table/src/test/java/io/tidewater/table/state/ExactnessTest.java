package io.tidewater.table.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Position;
import io.tidewater.table.key.Key;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.util.List;
import java.util.Map;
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

    @Test
    void aNullThatAnEarlierReleaseMayHaveMergedInPlaceOfAValueIsAFlaw() {
        Exactness merged = ofTwoRows(RETYPED.id(), 2, new Position(10));
        Map<Column, ColumnVector> columns = Map.of(
                RETYPED,
                new LongVector(new long[2], new long[] {0b11}),
                ChangeColumns.OPERATION,
                BytesVector.of("insert", "update"),
                ChangeColumns.POSITION,
                LongVector.of(10, 11));

        assertThat(merged.isInDoubt(RETYPED)).isTrue();
        assertThat(merged.flaws(RETYPED, columns::get))
                .singleElement()
                .satisfies(flaw ->
                        assertThat(IntStream.range(0, 2).filter(flaw.rows())).containsExactly(0));
        assertThat(ofTwoRows(RETYPED.id(), 2, new Position(9)).isInDoubt(RETYPED))
                .isFalse();
        assertThat(ofTwoRows(RETYPED.id(), 0, new Position(10)).isInDoubt(RETYPED))
                .isFalse();
    }

    private static Exactness ofTwoRows(int columnId, int nulls) {
        return ofTwoRows(columnId, nulls, Position.ZERO);
    }

    private static Exactness ofTwoRows(int columnId, int nulls, Position upgradedAfter) {
        List<ColumnStats> stats = List.of(
                new ColumnStats(ID.id(), 0, 0, null, null),
                new ColumnStats(columnId, nulls, 0, null, null),
                new ColumnStats(ChangeColumns.POSITION.id(), 0, 0, new Value.OfLong(10), new Value.OfLong(11)),
                new ColumnStats(ChangeColumns.OPERATION.id(), 0, 0, null, null));
        var key = new Key(new byte[] {1});
        return new Exactness(
                new TableSchema(1, 2, "public", "t", List.of(ID, RETYPED), List.of(1)),
                Descent.NONE,
                new Segment(
                        Segment.Kind.REWRITES,
                        new DataFile("file", 0, 1, false, 0, 0, 2, 0, KeyRange.enclosing(key, key), stats),
                        0,
                        Optional.empty()),
                upgradedAfter);
    }
}
