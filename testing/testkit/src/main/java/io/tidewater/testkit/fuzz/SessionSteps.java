package io.tidewater.testkit.fuzz;

/** Draws the steps of one session from {@code sessions.grammar}. The seed decides everything. */
public final class SessionSteps {
    private final Generator generator;

    public SessionSteps(long seed) {
        generator = new Generator(seed);
    }

    public String draw(String kind) {
        return generator.draw(kind).text();
    }
}
