package io.tidewater.bench.portal;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/** An even sample of the pages of each size of tenant, from the ten largest down, and of the analysts' queries. */
final class SampledPages {
    private static final int EACH = 30;
    private static final int ANALYSTS = 0;

    private final Map<Integer, Integer> offered = new HashMap<>();
    private final Map<Integer, List<Queue<Visit.Answer>>> kept = new TreeMap<>();

    /** Returns where the page's answers go, if it is chosen. */
    synchronized Optional<Queue<Visit.Answer>> offer(Visitors.Page page) {
        int kind = page.ofAnalyst() ? ANALYSTS : Integer.toString(page.tenant()).length();
        int place = ThreadLocalRandom.current().nextInt(offered.merge(kind, 1, Integer::sum));
        if (place >= EACH) {
            return Optional.empty();
        }
        List<Queue<Visit.Answer>> pages = kept.computeIfAbsent(kind, _ -> new ArrayList<>());
        Queue<Visit.Answer> answers = new ConcurrentLinkedQueue<>();
        if (pages.size() < EACH) {
            pages.add(answers);
        } else {
            pages.set(place, answers);
        }
        return Optional.of(answers);
    }

    /** The kinds take turns, so that any beginning of the list has some of each. */
    synchronized List<Visit.Answer> answers() {
        List<Visit.Answer> answers = new ArrayList<>();
        for (int turn = 0; turn < EACH; turn++) {
            for (List<Queue<Visit.Answer>> pages : kept.values()) {
                if (turn < pages.size()) {
                    answers.addAll(pages.get(turn));
                }
            }
        }
        return answers;
    }
}
