package io.tidewater.dialect.collation;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Gives sort keys to texts of which only the first few are wanted. A text that so many earlier ones come before can be
 * told by one comparison, and gets a key that sorts last in place of its own.
 */
public final class Leaders {
    /** With more wanted, few texts of a chunk can be ruled out. */
    private static final int MAX_WANTED = 512;

    private static final int MAX_HELD_CHARS = 1024;
    private static final String AFTER_ALL_KEYS = Character.toString(Character.MAX_CODE_POINT);

    private final long wanted;
    private final int direction;

    /** The best so far, with the worst of them at the head. */
    private @Nullable PriorityQueue<String> best;

    /** @param wanted negative for the last ones */
    public Leaders(long wanted) {
        this.wanted = Math.abs(wanted);
        this.direction = Long.signum(wanted);
    }

    /** The key of a text that cannot be among the wanted ones, or else null. */
    public @Nullable String ruleOut(String text, Collation collation) {
        if (wanted < 1 || wanted > MAX_WANTED || text.length() > MAX_HELD_CHARS) {
            return null;
        } else if (best == null) {
            best = new PriorityQueue<>((a, b) -> direction * collation.compareOrderable(b, a));
        }
        collation.requireOrderable(text);
        if (best.size() == wanted) {
            if (direction * collation.compareOrderable(text, best.element()) > 0) {
                return direction > 0 ? AFTER_ALL_KEYS : "";
            }
            best.remove();
        }
        best.add(text);
        return null;
    }
}
