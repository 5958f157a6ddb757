package io.tidewater.query.forward;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.maintained.RunRate;
import io.tidewater.query.activity.StatementForm;

/** Knows which statements recur on this node, but so seldom that one node can take the runs of all. */
final class RareStatements {
    private static final double MOST_RUNS_PER_SECOND = 2;

    private final Cache<Long, RunRate> rates =
            Caffeine.newBuilder().executor(Runnable::run).maximumSize(4096).build();

    enum Recurrence {
        NEW,
        RARE,
        COMMON
    }

    /** Counts a run. */
    Recurrence noteRun(StatementForm form, long nanos) {
        RunRate rate = rates.get(form.id(), _ -> new RunRate());
        rate.noteRun(nanos);
        double perSecond = rate.perSecond();
        return perSecond == 0
                ? Recurrence.NEW
                : perSecond <= MOST_RUNS_PER_SECOND ? Recurrence.RARE : Recurrence.COMMON;
    }
}
