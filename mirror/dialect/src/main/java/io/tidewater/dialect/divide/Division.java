package io.tidewater.dialect.divide;

import io.tidewater.dialect.plan.Slot;
import java.util.Map;
import java.util.Set;

/**
 * One way to compute a grouping or a top-N in parts: its input has the rows that it has for each range of one table's key, put together.
 * Scans are given by their indexes.
 *
 * @param step the number of that grouping or top-N
 * @param scan the table's
 * @param ranged for that scan and each whose rows matter only to partners there, the id of the column that gets the range
 * @param apart the slots of those columns. No two parts see the same value in one.
 */
public record Division(int step, int scan, Map<Integer, Integer> ranged, Set<Slot> apart) {}
