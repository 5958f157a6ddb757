package io.tidewater.table.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StraysTest {
    private static final long[] CODES = {Long.MIN_VALUE, -7, -1, 0, 1, 2, 1L << 40, Long.MAX_VALUE};

    private record Pair(long link, long label) {}

    private record Doubt(int level, Set<Pair> ancestors) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void editsAgreeWithPlainSetsAndSurviveStorage(long seed) {
        var random = new Random(seed);
        Strays strays = Strays.NONE;
        Set<Pair> listed = new HashSet<>();
        List<Doubt> doubts = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            Set<Pair> some = new HashSet<>();
            var builder = new LinkPairs.Builder();
            for (int left = random.nextInt(12); left > 0; left--) {
                var pair = new Pair(CODES[random.nextInt(CODES.length)], CODES[random.nextInt(CODES.length)]);
                some.add(pair);
                builder.add(pair.link, pair.label);
            }
            LinkPairs pairs = builder.build();
            assertThat(pairs.size()).isEqualTo(some.size());
            Strays.Edit edit;
            switch (random.nextInt(4)) {
                case 0 -> {
                    edit = new Strays.Listed(pairs);
                    listed.addAll(some);
                }
                case 1 -> {
                    edit = new Strays.Unlisted(pairs);
                    listed.removeAll(some);
                }
                case 2 -> {
                    doubts.add(new Doubt(random.nextInt(2), some));
                    edit = new Strays.Doubted(new Strays.Doubts(doubts.getLast().level, pairs));
                }
                default -> {
                    int count = random.nextInt(doubts.size() + 1);
                    edit = new Strays.Settled(count);
                    doubts.subList(0, count).clear();
                }
            }
            strays = strays.after(edit);

            var out = new ByteOutput();
            Strays.write(out, edit);
            strays.writeTo(out);
            var in = new ByteInput("Strays", out.toByteArray());
            assertThat(Strays.readEdit(in)).isEqualTo(edit);
            assertThat(Strays.readFrom(in)).isEqualTo(strays);
            for (long code : CODES) {
                assertThat(strays.labelsOf(code))
                        .containsExactly(listed.stream()
                                .filter(pair -> pair.link == code)
                                .mapToLong(Pair::label)
                                .sorted()
                                .toArray());
                assertThat(strays.isDoubted(1, code))
                        .isEqualTo(doubts.stream()
                                .filter(doubt -> doubt.level == 1)
                                .flatMap(doubt -> doubt.ancestors.stream())
                                .anyMatch(pair -> pair.link == code));
            }
        }
    }
}
