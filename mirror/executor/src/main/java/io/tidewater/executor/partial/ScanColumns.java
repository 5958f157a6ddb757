package io.tidewater.executor.partial;

import io.tidewater.dialect.plan.Slot;
import java.util.Map;

/**
 * Where a table's values come from.
 *
 * @param scan its index among the statement's
 * @param columns for each slot that is read, its place in the scan's batches
 */
public record ScanColumns(int scan, Map<Slot, Integer> columns) {}
