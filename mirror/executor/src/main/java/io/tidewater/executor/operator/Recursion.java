package io.tidewater.executor.operator;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.executor.key.Groups;
import io.tidewater.executor.key.KeyTable;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A recursive common table, round by round. */
final class Recursion implements Operator {
    /** A round costs about as much as a step does for so many rows. */
    private static final int ROWS_PER_ROUND = 256;

    private final Operator start;
    private final Operator next;
    private final Slot[] slots;
    private final boolean distinct;
    private final int place;
    private final List<Integer> placesOfRound;

    /**
     * @param place where {@code next} finds the round before
     * @param placesOfRound those of the steps whose kept rows depend on that round
     */
    Recursion(Operator start, Operator next, Slot[] slots, boolean distinct, int place, List<Integer> placesOfRound) {
        this.start = start;
        this.next = next;
        this.slots = slots;
        this.distinct = distinct;
        this.place = place;
        this.placesOfRound = placesOfRound;
    }

    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        List<RowSet> rounds = new ArrayList<>();
        var seen = new KeyTable();
        long size = 0;
        for (Operator term = start; ; term = next) {
            RowSet made = term.run(run, outer, null);
            run.examine(made.size() + ROWS_PER_ROUND);
            Work.charge((long) Footprint.OBJECT * (slots.length + 1));
            RowSet round = made.withoutColumns().with(slots, made.columns(slots));
            round = distinct && !round.isEmpty() ? unseen(round, seen) : round;
            if (round.isEmpty()) {
                break;
            }
            // Otherwise each round's owners would be found through all the rounds before it.
            round = round.hasOwners() ? round.ownedBy(outer, round.owners()) : round;
            rounds.add(round);
            size += round.size();
            if (prefix != null && size >= prefix.rows()) {
                prefix.noteCut();
                break;
            }
            run.keep(place, round);
            placesOfRound.forEach(stale -> run.keep(stale, null));
        }
        run.handle(size);
        return Append.all(rounds, slots, outer);
    }

    private RowSet unseen(RowSet round, KeyTable seen) {
        List<Vector> columns = round.ownerKeys();
        Collections.addAll(columns, round.columns(slots));
        int before = seen.count();
        long bytes = seen.retainedBytes();
        int[] numbers = seen.add(columns.isEmpty() ? List.of(RowSet.integers(round.owners())) : columns);
        Work.charge(seen.retainedBytes() - bytes);
        return round.keep(Groups.firstRows(numbers, before, seen.count()));
    }
}
