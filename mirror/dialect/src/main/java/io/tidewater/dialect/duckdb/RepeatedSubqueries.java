package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.plan.Plan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the subqueries that a statement's text holds more than once, as it does to take a row apart or to test a value
 * before using it. The engine runs each copy on its own, so those with {@link Ties} could give different rows.
 */
final class RepeatedSubqueries {
    private final Map<Plan.Select, String> texts = new HashMap<>();
    private final Set<Plan.Select> writtenAgain = new HashSet<>();

    void note(Plan.Select query, String text) {
        if (Ties.canShowIn(query) && texts.put(query, text) != null) {
            writtenAgain.add(query);
        }
    }

    Set<Plan.Select> in(String statement) {
        Set<Plan.Select> repeated = new HashSet<>(writtenAgain);
        texts.forEach((query, text) -> {
            if (statement.indexOf(text, statement.indexOf(text) + 1) >= 0) {
                repeated.add(query);
            }
        });
        return repeated;
    }
}
