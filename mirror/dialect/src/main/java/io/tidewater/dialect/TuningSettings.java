package io.tidewater.dialect;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.List;
import java.util.regex.Pattern;

/** PostgreSQL's settings that change no answer, unless {@code current_setting} asks for them. A function's own may be left out. */
public final class TuningSettings {
    /** None has a dot, as those of applications and extensions do. */
    private static final Pattern NAMES =
            Pattern.compile("enable_\\w+|jit(_\\w+)?|\\w+_(cost|mem|timeout|collapse_limit)"
                    + "|(max|min)_parallel_\\w+|log_\\w+|plan_cache_mode|client_min_messages|effective_\\w+");

    private TuningSettings() {}

    public static boolean include(String name) {
        return NAMES.matcher(name).matches();
    }

    /** @param set by the functions around a call of {@code current_setting}, which has only the session's values */
    public static void requireNotAmong(String wanted, List<String> set) {
        if (set.stream().anyMatch(wanted::equalsIgnoreCase)) {
            throw new PgException(SqlState.FEATURE_NOT_SUPPORTED, "it may read " + wanted + ", which a function sets");
        }
    }
}
