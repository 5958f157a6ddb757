package io.tidewater.query.view;

import com.google.common.collect.ImmutableSortedMap;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.Relation.Name;
import io.tidewater.query.view.OwnRelation.Sort;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A view that exists in the mirror alone.
 *
 * @param byOwner whether the mirror's owner has made it. Only then can it lend grants.
 */
public record StoredView(int id, Name name, boolean byOwner, Query query, Map<Integer, String> comments)
        implements OwnRelation {
    /** @param searchPath finds its functions and types */
    public record Query(
            String sql,
            List<String> columns,
            List<Relation.Mention> inputs,
            List<String> searchPath,
            PortableTimes literals,
            boolean invoker,
            boolean barrier) {
        Query reading(UnaryOperator<Name> moved) {
            List<Relation.Mention> now = inputs.stream()
                    .map(input -> new Relation.Mention(input.written(), moved.apply(input.meant()), input.columns()))
                    .toList();
            return new Query(sql, columns, now, searchPath, literals, invoker, barrier);
        }
    }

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

    @Override
    public Sort sort() {
        return Sort.VIEW;
    }

    @Override
    public List<String> columnNames() {
        return query.columns;
    }

    @Override
    public Stream<Name> inputs() {
        return query.inputs.stream().map(Relation.Mention::meant);
    }

    @Override
    public StoredView with(int newId, Name newName, Map<Integer, String> newComments) {
        return new StoredView(newId, newName, byOwner, query, newComments);
    }

    StoredView withId(int other) {
        return with(other, name, comments);
    }

    StoredView with(Query other) {
        return new StoredView(id, name, byOwner, other, comments);
    }

    @Override
    public StoredView reading(UnaryOperator<Name> moved) {
        return with(query.reading(moved));
    }
}
