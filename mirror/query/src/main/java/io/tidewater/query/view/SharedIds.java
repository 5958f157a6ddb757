package io.tidewater.query.view;

import com.google.common.collect.Sets;
import io.tidewater.table.access.AccessList;
import io.tidewater.table.access.AccessStore;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.Selection;
import io.tidewater.table.access.User;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

    private static final int FIRST = Grants.OWN_IDS.lowerEndpoint();

    /** What grants know the source's tables and views by. */
    private final Set<Integer> granted = new HashSet<>();

    /** The ids of new copies, which no grant names. */
    private final Set<Integer> ofCopies = new HashSet<>();

    private final long olderTables;

    public SharedIds(List<TableSchema> tables, List<SourceView> views) {
        tables.forEach(table -> granted.add(Grants.firstId(table)));
        olderTables = granted.stream().filter(id -> id < FIRST).count();
        views.forEach(view -> granted.add(view.id()));
        tables.stream().map(TableSchema::id).filter(id -> !granted.contains(id)).forEach(ofCopies::add);
    }

    /** The users come first, since only the views tell that there is something to do. */
    public void part(AccessStore users, OwnObjectLog views) {
        if (isParted(views.current()) || Sets.union(granted, ofCopies).stream().allMatch(id -> id < FIRST)) {
            return;
        }
        views.refresh();
        OwnObjects own = views.current();
        if (!isParted(own) && !parted(users.refresh(), own).equals(users.current())) {
            users.current().users().forEach(user -> warnOfEnded(user, own));
            users.update(list -> parted(list, own));
        }
        views.update(SharedIds::parted);
    }

    private void warnOfEnded(User user, OwnObjects own) {
        Set<Integer> ids = Sets.union(
                user.grants().tables().tableIds(), user.grants().feeds().tableIds());
        for (int id : Sets.filter(ids, isAmbiguous(own)::test)) {
            LOG.warn(
                    "A grant to the user {} may have been for {} or for a table or view of the source, so it ends. Grant the one that was meant again.",
                    user.name(),
                    own.views().stream()
                            .filter(view -> view.id() == id)
                            .map(view ->
                                    view.name().schema() + "." + view.name().name())
                            .findAny()
                            .orElse("a dropped view of the mirror's own"));
        }
    }

    private static boolean isParted(OwnObjects own) {
        return own.nextId() >= FIRST + SHIFT;
    }

    /**
     * What has been dropped or unlogged leaves no trace, on either side. But capture came to these ids from that of a granted view,
     * and gave the next ones to new copies of its tables.
     */
    private IntPredicate isAmbiguous(OwnObjects own) {
        Set<Integer> schemas = own.schemas().stream().map(OwnSchema::id).collect(Collectors.toSet());
        long lastSafe = olderTables
                + IntStream.iterate(FIRST, id -> id + 1)
                        .filter(id -> !schemas.contains(id))
                        .findFirst()
                        .orElseThrow();
        return id -> id >= FIRST
                && id < own.nextId()
                && !schemas.contains(id)
                && (granted.contains(id) || (id > lastSafe && !ofCopies.contains(id)));
    }

    private AccessList parted(AccessList list, OwnObjects own) {
        IntPredicate isAmbiguous = isAmbiguous(own);
        Set<Integer> views = own.relations().map(OwnRelation::id).collect(Collectors.toSet());
        UnaryOperator<Set<Integer>> followed = ids -> ids.stream()
                .filter(id -> !isAmbiguous.test(id))
                .flatMap(id -> views.contains(id) ? Stream.of(id, id + SHIFT) : Stream.of(id))
                .collect(Collectors.toSet());
        UnaryOperator<Selection> followedIn =
                it -> new Selection(it.all(), it.schemas(), followed.apply(it.tableIds()));
        return new AccessList(list.users().stream()
                .map(user -> {
                    Grants held = user.grants();
                    return user.withGrants(new Grants(
                            false,
                            held.asSource(),
                            followedIn.apply(held.tables()),
                            followedIn.apply(held.feeds()),
                            followed.apply(held.unrestricted()),
                            held.histories()));
                })
                .toList());
    }

    private static OwnObjects parted(OwnObjects own) {
        return isParted(own)
                ? own
                : new OwnObjects(
                        own.nextId() + SHIFT,
                        own.schemas().stream()
                                .map(it -> new OwnSchema(it.id() + SHIFT, it.name(), it.user(), it.comment()))
                                .toList(),
                        own.views().stream()
                                .map(view -> view.withId(view.id() + SHIFT))
                                .toList(),
                        own.tables().stream()
                                .map(table -> table.with(table.id() + SHIFT, table.name(), table.comments()))
                                .toList());
    }
}
