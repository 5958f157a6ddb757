package io.tidewater.engine.spread;

import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ColumnTotals;
import io.tidewater.scan.split.Split;

/** A query node, this one or another, that works out a share's totals. */
@FunctionalInterface
public interface ShareRunner {
    ColumnTotals totals(Split share, Cancellation cancellation);
}
