package io.tidewater.testkit.corpus;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Draws well-typed expressions over the table {@code edges}, and queries over {@code pairs}, from the grammar in {@code expressions.txt}. */
public final class ExpressionGenerator {
    private static final Pattern KIND = Pattern.compile("<([a-z]+)>");
    private static final int ROWS = 120;

    private final Map<String, List<String>> leaves = new HashMap<>();
    private final Map<String, List<String>> branches = new HashMap<>();
    private final Random random;

    private ExpressionGenerator(long seed) {
        random = new Random(seed);
        Corpus.resource(Corpus.class, "expressions.txt")
                .lines()
                .filter(line -> !line.startsWith("#"))
                .forEach(line -> {
                    String[] parts = line.split(": ", 2);
                    (leaves.containsKey(parts[0]) ? branches : leaves)
                            .computeIfAbsent(parts[0], _ -> new ArrayList<>())
                            .addAll(Splitter.on(" | ").splitToList(parts[1]));
                });
    }

    /** One in four is a filter. The others see only a few rows, because an error in one row hides all the rest. */
    public static List<Probe> queries(long seed, int count) {
        var generator = new ExpressionGenerator(seed);
        return Stream.generate(generator::query).limit(count).map(Probe::of).toList();
    }

    /** Joins, subqueries and set operations under filters. */
    public static List<Probe> nestedQueries(long seed, int count) {
        var generator = new ExpressionGenerator(seed);
        return Stream.generate(
                        () -> "SELECT * FROM " + generator.draw("rows", 3) + " x WHERE " + generator.draw("test", 0))
                .limit(count)
                .map(Probe::of)
                .toList();
    }

    private String query() {
        if (random.nextInt(4) == 0) {
            return "SELECT id FROM edges WHERE " + draw("bool", 1 + random.nextInt(2));
        }
        int first = 1 + random.nextInt(ROWS);
        return "SELECT id, %s FROM edges WHERE id BETWEEN %d AND %d"
                .formatted(draw("any", 1 + random.nextInt(3)), first, first + random.nextInt(6));
    }

    private String draw(String kind, int depth) {
        List<String> deeper = depth > 0 ? branches.get(kind) : null;
        List<String> forms = deeper != null ? deeper : Objects.requireNonNull(leaves.get(kind), kind);
        int left = deeper != null ? depth - 1 : depth;
        return KIND.matcher(forms.get(random.nextInt(forms.size())))
                .replaceAll(match -> Matcher.quoteReplacement(
                        draw(match.group(1), deeper != null && random.nextInt(4) == 0 ? 0 : left)));
    }
}
