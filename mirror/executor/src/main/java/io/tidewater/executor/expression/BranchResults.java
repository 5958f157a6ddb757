package io.tidewater.executor.expression;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.Vector;
import java.util.ArrayList;
import java.util.List;

/** Merges what each branch gave for its own rows. Branches with one text each make a dictionary. */
final class BranchResults {
    private final SqlType type;
    private final int size;
    private final List<int[]> places = new ArrayList<>();
    private final List<Vector> parts = new ArrayList<>();

    BranchResults(SqlType type, int size) {
        this.type = type;
        this.size = size;
    }

    /** @param values one for each of the rows, or one for all */
    void add(int[] rows, Vector values) {
        places.add(rows);
        parts.add(values);
    }

    /** With these values for the rows that are left. */
    Vector finish(Undecided rest, Vector values) {
        if (parts.isEmpty()) {
            return values;
        }
        add(rest.remaining(), values);
        int[] sources = Arena.atLeastInts(size);
        int first = 0;
        for (int part = 0; part < parts.size(); part++) {
            int[] rows = places.get(part);
            int step = parts.get(part).size() == 1 ? 0 : 1;
            for (int i = 0; i < rows.length; i++) {
                sources[rows[i]] = first + i * step;
            }
            first += parts.get(part).size();
        }
        return Vector.concat(type, parts).take(sources, size);
    }
}
