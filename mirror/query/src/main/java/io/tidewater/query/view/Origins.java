package io.tidewater.query.view;

import io.tidewater.dialect.Relation.Name;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a table's rows were computed from. Whoever may not read all of that needs more than a plain grant to read them.
 *
 * @param relations the source's tables and views
 * @param beyondTables whether there was anything else that not everybody may read, such as a feed or a catalog
 */
public record Origins(List<Origin> relations, boolean beyondTables) {
    public static final Origins NONE = new Origins(List.of(), false);

    /** @param id what grants know it by */
    public record Origin(int id, Name name) {}

    public Origins plus(Origins more) {
        return new Origins(
                Stream.concat(relations.stream(), more.relations.stream())
                        .distinct()
                        .toList(),
                beyondTables || more.beyondTables);
    }
}
