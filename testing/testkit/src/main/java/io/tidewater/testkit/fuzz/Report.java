package io.tidewater.testkit.fuzz;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import io.tidewater.testkit.QueryExecutor;
import io.tidewater.testkit.fuzz.Verdict.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The counts of a campaign, and the shortest example of each group of queries that did not get equal answers. */
public final class Report {
    private record Group(Outcome outcome, String name) {}

    private final Multiset<Outcome> outcomes = ConcurrentHashMultiset.create();
    private final Multiset<Group> groups = ConcurrentHashMultiset.create();
    private final Map<Group, String> examples = new ConcurrentHashMap<>();
    private final Map<Long, Map<QueryExecutor, Outcome>> unequal = new ConcurrentHashMap<>();

    void note(long seed, QueryExecutor executor, Outcome outcome) {
        if (outcome != Outcome.EQUAL) {
            unequal.computeIfAbsent(seed, _ -> new ConcurrentHashMap<>()).put(executor, outcome);
        }
    }

    Map<QueryExecutor, Outcome> unequalOutcomes(long seed) {
        return unequal.getOrDefault(seed, Map.of());
    }

    void add(Outcome outcome, String name, String example) {
        outcomes.add(outcome);
        var group = new Group(outcome, name);
        groups.add(group);
        examples.merge(group, example, (a, b) -> a.length() <= b.length() ? a : b);
    }

    public int count(Outcome outcome) {
        return outcomes.count(outcome);
    }

    /** The commonest group comes first. */
    public List<String> describe(Outcome outcome) {
        return examples.keySet().stream()
                .filter(group -> group.outcome() == outcome)
                .sorted(Comparator.comparingInt(group -> -groups.count(group)))
                .map(group -> "%s %d times: %s\n    %s"
                        .formatted(outcome, groups.count(group), group.name(), examples.get(group)))
                .toList();
    }

    public void save(Path file) throws IOException {
        List<String> lines = new ArrayList<>(List.of(toString()));
        List.of(Outcome.values()).reversed().forEach(outcome -> lines.addAll(describe(outcome)));
        MoreFiles.createParentDirectories(file);
        Files.write(file, lines);
    }

    @Override
    public String toString() {
        return Arrays.stream(Outcome.values())
                .map(outcome -> count(outcome) + " "
                        + outcome.name().toLowerCase(Locale.ROOT).replace('_', ' '))
                .collect(Collectors.joining(", ", outcomes.size() + " queries: ", ""));
    }
}
