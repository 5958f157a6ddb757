package io.tidewater.table.schema;

import com.google.common.collect.Sets;
import io.tidewater.base.Json;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The ids of a table's {@linkplain GeneratedColumn generated columns} that must not be computed. When such a column's type
 * changes, PostgreSQL casts the values that it has stored, and does not evaluate the expression again.
 *
 * @param unchecked those that have yet to be compared with their expressions at the source
 * @param since the version of the schema at which one last became unchecked, or zero if none is
 * @param differing those for which the source has stored another value in some row
 */
public record GeneratedDoubts(Set<Integer> unchecked, int since, Set<Integer> differing) {
    private static final String ATTRIBUTE = "generated_doubts";
    private static final GeneratedDoubts NONE = new GeneratedDoubts(Set.of(), 0, Set.of());

    public GeneratedDoubts {
        unchecked = Collections.unmodifiableSet(new TreeSet<>(unchecked));
        differing = Collections.unmodifiableSet(new TreeSet<>(differing));
    }

    public static GeneratedDoubts of(TableSchema table) {
        return table.attributes()
                .get(ATTRIBUTE)
                .map(json -> Json.parse(json.getBytes(StandardCharsets.UTF_8), GeneratedDoubts.class))
                .orElse(NONE);
    }

    public Attributes listedIn(Attributes table) {
        return table.with(ATTRIBUTE, equals(NONE) ? Optional.empty() : Optional.of(Json.text(this)));
    }

    public GeneratedDoubts withUnchecked(Set<Integer> ids, int version) {
        return new GeneratedDoubts(Sets.union(unchecked, ids), version, Sets.difference(differing, ids));
    }

    public GeneratedDoubts withDiffering(int id) {
        return new GeneratedDoubts(unchecked, since, Sets.union(differing, Set.of(id)));
    }

    public GeneratedDoubts checked() {
        return new GeneratedDoubts(Set.of(), 0, differing);
    }
}
