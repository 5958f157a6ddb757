package io.tidewater.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.Lineages.Shape;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.testkit.Slow;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Random histories, in which duties overtake each other, against a plain model at every version. */
@Slow
class StraysModelTest {
    private static final int SEEDS = Integer.getInteger("seeds", 2);

    static Stream<Arguments> histories() {
        return Stream.of(Kind.BIGINT, Kind.TEXT, Kind.UUID)
                .flatMap(kind -> Stream.of(Shape.values())
                        .flatMap(
                                shape -> LongStream.range(0, SEEDS).mapToObj(seed -> Arguments.of(kind, shape, seed))));
    }

    @ParameterizedTest
    @MethodSource("histories")
    void eachLiveEntryOfAVouchedRunCanBeFoundFromItsTenant(Kind kind, Shape shape, long seed) {
        var history = new RandomLineages(kind, shape, seed);
        for (int step = 0; step < 400; step++) {
            history.step();
        }
        history.comeToRest();

        assertThat(history.mirror.checkedStrays).isPositive();
    }
}
