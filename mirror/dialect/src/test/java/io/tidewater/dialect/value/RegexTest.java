package io.tidewater.dialect.value;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dialect.collation.Collation;
import io.tidewater.pgsql.PgException;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An expression that has run often is searched by tables, and a new one by Java. */
class RegexTest {
    private static final List<String> ATOMS =
            List.of("a", "a", "b", "b", "A", ".", "[ab]", "[^a]", "ж", "[é-я]", "\\d", "\\w", "\\S", "\\.", "\\n");
    private static final List<String> QUANTIFIERS =
            List.of("", "", "", "", "", "*", "+", "?", "?", "{2}", "{0,2}", "{1,}", "{0}");

    private final Random random = new Random(Long.getLong("seed", 1));

    @Test
    void tablesFindWhatJavaFinds() {
        int withTables = 0;
        for (int round = 0; round < Integer.getInteger("rounds", 1500); round++) {
            String source = expression(2);
            String flags = pick(List.of("", "g", "g", "gi", "n"));
            Regex practised = practised(source, flags);
            withTables += RegexTables.of(new RegexSyntax(source, false, false, Collation.BUILT_IN).java(), _ -> true)
                            .isPresent()
                    ? 1
                    : 0;
            var fresh = new Regex(source, flags);
            for (int i = 0; i < 20; i++) {
                String text = Stream.generate(() -> pick(
                                        List.of("a", "a", "b", "b", "ab", "A", "1", "ж", "Ж", "д", "ü", ".", "\n")))
                                .limit(random.nextInt(8))
                                .collect(Collectors.joining())
                        + (i == 0 ? "😀" : "");
                assertThat(answers(practised, text))
                        .as("%s with the flags '%s' in '%s'", source, flags, text)
                        .isEqualTo(answers(fresh, text));
            }
        }
        assertThat(withTables).isGreaterThan(700);
    }

    @Test
    void tablesMatchWithoutBacktracking() {
        assertThat(practised("^(?:a|bc)*$", "").isFoundIn("abc".repeat(500_000)))
                .isTrue();
    }

    private static Regex practised(String source, String flags) {
        var regex = new Regex(source, flags);
        for (int i = 0; i < Regex.SEARCHES_BEFORE_TABLES; i++) {
            var _ = regex.isFoundIn("");
        }
        return regex;
    }

    private static List<Object> answers(Regex regex, String text) {
        return Stream.<Supplier<Object>>of(
                        () -> regex.isFoundIn(text),
                        () -> regex.captures(text),
                        () -> regex.replacing("<\\&>").apply(text),
                        () -> regex.split(text))
                .map(answer -> {
                    try {
                        return answer.get();
                    } catch (PgException e) {
                        return e.getMessage();
                    }
                })
                .toList();
    }

    private String expression(int depth) {
        var source = new StringBuilder(random.nextInt(8) == 0 ? "^" : "");
        for (int parts = 1 + random.nextInt(3); parts > 0; parts--) {
            source.append(
                            depth > 0 && random.nextInt(3) == 0
                                    ? pick(List.of("(", "(?:")) + expression(depth - 1) + ")"
                                    : pick(ATOMS))
                    .append(pick(QUANTIFIERS));
        }
        source.append(random.nextInt(8) == 0 ? "$" : "");
        return random.nextInt(5) == 0
                ? source + "|" + (random.nextInt(6) == 0 ? "" : expression(0))
                : source.toString();
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
