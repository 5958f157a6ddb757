package io.tidewater.query.view;

import com.google.common.base.Ascii;
import io.tidewater.dialect.Relation.Name;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A view or table that exists in the mirror alone. */
public sealed interface OwnRelation permits StoredView, StoredTable {
    /** The word for each in statements. */
    enum Sort {
        VIEW,
        TABLE,
        MATERIALIZED_VIEW;

        @Override
        public String toString() {
            return Ascii.toLowerCase(name()).replace('_', ' ');
        }
    }

    /** What grants and the catalog know it by. */
    int id();

    Name name();

    /** Whether the mirror's owner has made it. */
    boolean byOwner();

    /** By the column's number, or 0 for the relation itself. */
    Map<Integer, String> comments();

    Sort sort();

    List<String> columnNames();

    /** What it depends on. */
    Stream<Name> inputs();

    OwnRelation with(int id, Name name, Map<Integer, String> comments);

    /** The same, after some of its inputs have got other names. */
    OwnRelation reading(UnaryOperator<Name> moved);
}
