package io.tidewater.postgres.install;

import java.util.List;

/** Lists of names in a sentence. */
final class Names {
    private static final int MAX_SHOWN = 20;

    private Names() {}

    /** The first few, and how many more there are. */
    static String some(List<String> names) {
        int shown = Math.min(names.size(), MAX_SHOWN);
        return String.join(", ", names.subList(0, shown))
                + (shown < names.size() ? " and %d more".formatted(names.size() - shown) : "");
    }
}
