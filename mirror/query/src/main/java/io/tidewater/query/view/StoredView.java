package io.tidewater.query.view;

import com.google.common.collect.ImmutableSortedMap;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.Relation.Name;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A view that exists in the mirror alone.
 *
 * @param id what grants and the catalog know it by
 * @param byOwner whether the mirror's owner has made it. Only then can it lend grants.
 * @param comments by the column's number, or 0 for the view itself
 */
public record StoredView(int id, Name name, boolean byOwner, Query query, Map<Integer, String> comments) {
    /** @param searchPath finds its functions and types */
    public record Query(
            String sql,
            List<String> columns,
            List<Relation.Mention> inputs,
            List<String> searchPath,
            PortableTimes literals,
            boolean invoker,
            boolean barrier) {}

    public StoredView {
        comments = ImmutableSortedMap.copyOf(comments);
    }

    public boolean readsAsInvoker() {
        return query.invoker || !byOwner;
    }

    public Relation.OwnView relation() {
        return new Relation.OwnView(
                name.schema(),
                name.name(),
                query.sql,
                query.columns,
                query.inputs,
                query.literals.parsed(),
                readsAsInvoker(),
                query.barrier);
    }

    Stream<Name> inputs() {
        return query.inputs.stream().map(Relation.Mention::meant);
    }

    StoredView withId(int other) {
        return new StoredView(other, name, byOwner, query, comments);
    }

    StoredView named(Name other) {
        return new StoredView(id, other, byOwner, query, comments);
    }

    StoredView with(Query other) {
        return new StoredView(id, name, byOwner, other, comments);
    }

    StoredView withComment(int column, Optional<String> text) {
        Map<Integer, String> all = new HashMap<>(comments);
        all.compute(column, (_, _) -> text.orElse(null));
        return new StoredView(id, name, byOwner, query, all);
    }

    StoredView reading(UnaryOperator<Name> moved) {
        List<Relation.Mention> inputs = query.inputs.stream()
                .map(input -> new Relation.Mention(input.written(), moved.apply(input.meant()), input.columns()))
                .toList();
        return with(new Query(
                query.sql, query.columns, inputs, query.searchPath, query.literals, query.invoker, query.barrier));
    }
}
