package io.tidewater.dialect.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class LikePatternsTest {
    @Test
    void aTextAmongOthersMatchesAndIsMeasuredAsItWouldBeAlone() {
        var random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            String pattern = drawn(random, "aab€%%%_", 6);
            String text = drawn(random, "aaab€", 12);
            byte[] data = ("a" + text + drawn(random, "ab€", 3)).getBytes(UTF_8);
            int end = 1 + text.getBytes(UTF_8).length;

            assertThat(LikePatterns.matcher(pattern).read(data, 1, end) == 1)
                    .as("%s LIKE %s", text, pattern)
                    .isEqualTo(text.matches(pattern.replace("%", ".*").replace("_", ".")));
            assertThat(Utf8Spans.length(data, 1, end)).isEqualTo(text.length());
        }
    }

    private static String drawn(Random random, String letters, int longest) {
        return random.ints(random.nextInt(longest + 1), 0, letters.length())
                .mapToObj(at -> letters.substring(at, at + 1))
                .collect(Collectors.joining());
    }
}
