package io.tidewater.bench.portal;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * One panel's query, with placeholders for what differs from run to run.
 *
 * @param ofAnalyst whether it reads across all tenants
 * @param isNovel whether its form is drawn anew each time
 */
public record Template(String name, boolean ofAnalyst, boolean isNovel, String text) {
    private static final Pattern HEADING = Pattern.compile("(?m)^-- (\\S+) (tenant|analyst)( novel)? *$");
    private static final Pattern COMMENT = Pattern.compile("(?m)^ *--.*$");

    /** One for each query of a {@code templates.sql}, and for each choice of its {@code each} placeholders. */
    static List<Template> parse(String file) {
        List<Template> all = new ArrayList<>();
        List<MatchResult> headings = HEADING.matcher(file).results().toList();
        for (int i = 0; i < headings.size(); i++) {
            MatchResult heading = headings.get(i);
            int end = i + 1 < headings.size() ? headings.get(i + 1).start() : file.length();
            String text = COMMENT.matcher(file.substring(heading.end(), end))
                    .replaceAll("")
                    .strip()
                    .replaceAll(";$", "");
            new Template(heading.group(1), heading.group(2).equals("analyst"), heading.group(3) != null, text)
                    .expand(Map.of(), all);
        }
        return all;
    }

    /** The templates whose runs took the most time, each with its share. */
    static <T> List<String> costliest(List<T> runs, Function<T, String> template, ToLongFunction<T> time, int count) {
        double all = (double) runs.stream().mapToLong(time).sum();
        return runs.stream().collect(groupingBy(template, summingLong(time))).entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(count)
                .map(each -> "%s %d%%"
                        .formatted(
                                each.getKey(), Math.round(100 * each.getValue().doubleValue() / all)))
                .toList();
    }

    private void expand(Map<String, Integer> chosen, List<Template> all) {
        Optional<Placeholder> next = Placeholder.first(text, Placeholder.EXPANDED);
        if (next.isEmpty()) {
            all.add(this);
            return;
        }
        Placeholder each = next.get();
        Optional<Integer> earlier = each.group().map(chosen::get);
        if (earlier.isPresent()) {
            new Template(name, ofAnalyst, isNovel, each.choose(earlier.get())).expand(chosen, all);
            return;
        }
        for (int choice = 0; choice < each.choices().size(); choice++) {
            Map<String, Integer> more = new HashMap<>(chosen);
            if (each.group().isPresent()) {
                more.put(each.group().get(), choice);
            }
            new Template(name + "." + (choice + 1), ofAnalyst, isNovel, each.choose(choice)).expand(more, all);
        }
    }

    /** The text that a client sends, with its literals written in. */
    public String fill(int tenant, Instant now, RandomGenerator random) {
        String query = text;
        Map<String, Double> draws = new HashMap<>();
        for (var next = Placeholder.first(query, Placeholder.DRAWN);
                next.isPresent();
                next = Placeholder.first(query, Placeholder.DRAWN)) {
            query = next.get()
                    .draw(next.get()
                            .group()
                            .map(group -> draws.computeIfAbsent(group, _ -> random.nextDouble()))
                            .orElseGet(random::nextDouble));
        }
        return query.replace("{tenant}", Integer.toString(tenant))
                .replace("{now}", "'" + now.truncatedTo(ChronoUnit.MILLIS) + "'::timestamptz");
    }
}
