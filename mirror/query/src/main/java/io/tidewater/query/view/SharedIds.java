package io.tidewater.query.view;

import com.google.common.collect.Sets;
import io.tidewater.table.access.AccessList;
import io.tidewater.table.access.AccessStore;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.Selection;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Parts the ids of the mirror's own views from those that releases up to 0.5.0 gave to the source's tables and views as well.
 * Nothing tells which of the two a grant of such an id was for, so it ends. Nodes that do this at once do the same.
 */
public final class SharedIds {
    private static final Logger LOG = LoggerFactory.getLogger(SharedIds.class);

    /** Takes an own id out of the reach of those that capture has given. */
    private static final int SHIFT = 50_000_000;

    private static final int FIRST_SHIFTED = Grants.OWN_IDS.lowerEndpoint() + SHIFT;

    /** The names of the source's tables and views that grants know by an own id. */
    private final Map<Integer, String> granted = new HashMap<>();

    /** Those ids, and the ones that only the catalog shows. */
    private final Set<Integer> taken = new HashSet<>();

    public SharedIds(List<TableSchema> tables, List<SourceView> views) {
        tables.forEach(table -> granted.put(Grants.firstId(table), table.namespace() + "." + table.name()));
        views.forEach(view -> granted.put(
                view.id(), view.heading().namespace() + "." + view.heading().name()));
        granted.keySet().removeIf(id -> !Grants.OWN_IDS.contains(id));
        taken.addAll(granted.keySet());
        tables.stream().map(TableSchema::id).filter(Grants.OWN_IDS).forEach(taken::add);
    }

    /** The users come first, since only the views tell that there is something to do. */
    public void part(AccessStore users, OwnObjectLog views) {
        if (taken.isEmpty() || parted(views.current()).equals(views.current())) {
            return;
        }
        views.refresh();
        OwnObjects own = views.current();
        if (!parted(users.refresh(), own).equals(users.current())) {
            users.current()
                    .users()
                    .forEach(user -> Sets.intersection(user.grants().tables().tableIds(), ambiguous(own))
                            .forEach(id -> LOG.warn(
                                    "A grant to the user {} opened both {} and a view of the mirror's own, so it ends. Grant the one that was meant again.",
                                    user.name(),
                                    granted.get(id))));
            users.update(list -> parted(list, own));
        }
        views.update(this::parted);
    }

    /** Until the first parting, any id that has been given may have been that of a view which is now dropped. */
    private Set<Integer> ambiguous(OwnObjects own) {
        return Sets.filter(
                granted.keySet(),
                id -> own.views().stream().anyMatch(view -> view.id() == id)
                        || (id < own.nextId()
                                && own.nextId() < FIRST_SHIFTED
                                && own.schemas().stream().noneMatch(schema -> schema.id() == id)));
    }

    private AccessList parted(AccessList list, OwnObjects own) {
        var ended = new Grants(Selection.ofTables(ambiguous(own)), Selection.NONE);
        Set<Integer> moved =
                own.views().stream().map(StoredView::id).filter(taken::contains).collect(Collectors.toSet());
        UnaryOperator<Set<Integer>> followed =
                ids -> Sets.intersection(ids, moved).stream().map(this::parted).collect(Collectors.toSet());
        return new AccessList(list.users().stream()
                .map(user -> {
                    Grants left = user.grants()
                            .withUnrestricted(Sets.difference(
                                    user.grants().unrestricted(), ended.tables().tableIds()))
                            .minus(ended);
                    return user.withGrants(left.plus(new Grants(
                                    Selection.ofTables(
                                            followed.apply(left.tables().tableIds())),
                                    Selection.NONE)
                            .withUnrestricted(followed.apply(left.unrestricted()))));
                })
                .toList());
    }

    private OwnObjects parted(OwnObjects own) {
        return new OwnObjects(
                own.nextId() < FIRST_SHIFTED ? own.nextId() + SHIFT : own.nextId(),
                own.schemas().stream()
                        .map(it -> new OwnSchema(parted(it.id()), it.name(), it.user(), it.comment()))
                        .toList(),
                own.views().stream().map(view -> view.withId(parted(view.id()))).toList());
    }

    private int parted(int ownId) {
        return taken.contains(ownId) ? ownId + SHIFT : ownId;
    }
}
