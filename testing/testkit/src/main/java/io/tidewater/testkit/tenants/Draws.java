package io.tidewater.testkit.tenants;

import java.util.List;
import java.util.random.RandomGenerator;

/** Seeded choices. */
record Draws(RandomGenerator random) {
    String oneOf(String... choices) {
        return oneOf(List.of(choices));
    }

    <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }

    int upTo(int last) {
        return 1 + random.nextInt(last);
    }
}
