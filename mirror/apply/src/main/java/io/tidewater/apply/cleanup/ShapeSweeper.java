package io.tidewater.apply.cleanup;

import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Workbench;
import io.tidewater.objects.Listing;
import io.tidewater.table.state.StoredShapes;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Deletes the checkpoints of maintained queries that have outlived the files which they name. */
public final class ShapeSweeper {

    private final Workbench bench;
    private final Pace looks;
    private Set<String> seen = Set.of();

    public ShapeSweeper(Workbench bench, Duration retention) {
        this.bench = bench;
        looks = new Pace(bench.environment(), retention);
    }

    /** What is still there a whole retention after it was seen is old, whatever the clock of its writer said. */
    public void step() {
        if (looks.tick()) {
            List<String> keys = new Listing(bench.environment(), bench.store(), StoredShapes.PREFIX, ".+").all();
            bench.delete(keys.stream().filter(seen::contains).toList());
            seen = Set.copyOf(keys);
        }
    }
}
