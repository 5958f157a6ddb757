package io.tidewater.query.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.base.Work;
import io.tidewater.dialect.Actor;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.Relation;
import io.tidewater.follow.Database;
import io.tidewater.pgsql.PgException;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.system.Denials;
import io.tidewater.query.system.Redefinitions;
import io.tidewater.query.system.Redefinitions.Change;
import io.tidewater.query.system.RelationNamespace;
import io.tidewater.query.system.SearchPath;
import io.tidewater.query.system.UnfilledColumn;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.PresentTables;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.RoleRights;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceFunction;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Keeps a user's read from pairing the newest rights with definitions that the source has replaced since the read's position.
 *
 * <ol>
 *   <li>If nothing that the plan uses has been redefined, the read is served.
 *   <li>If part of a rule of access has, it is not.
 *   <li>Otherwise it is served if the rights that went with the earlier definitions allowed the very same.
 * </ol>
 */
final class Coexistence {
    /** Snapshots share one set of attributes for as long as it holds, so identity will do. */
    private static final LoadingCache<Attributes, SourceAccess> RECORDS = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .maximumSize(4)
            .build(SourceAccess::of);

    /** @param unfilled what still depends on each read's position */
    private record Passed(Rights rights, List<UnfilledColumn> unfilled) {}

    /** For each plan, the last rights that have passed. */
    private static final Cache<QueryPlan, Passed> PASSED =
            Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

    private final Shared shared;
    private final String user;
    private final SessionReads reads;
    private final SessionViews views;

    Coexistence(Shared shared, String user, SessionReads reads, SessionViews views) {
        this.user = user;
        this.shared = shared;
        this.reads = reads;
        this.views = views;
    }

    /** @param isSameUnder whether other rights give the same result */
    @SuppressWarnings("ReferenceEquality") // Equal rights are nearly always one object.
    void require(QueryPlan plan, Rights rights, Snapshot read, Predicate<Rights> isSameUnder) {
        if (!concerns(rights)) {
            return;
        }
        Passed passed = PASSED.getIfPresent(plan);
        if (passed == null || passed.rights != rights) {
            check(
                    changes -> changes.in(plan.translation()),
                    plan.namespace(),
                    rights,
                    read,
                    former -> !isLent(plan, rights) && isSameUnder.test(former));
            passed = new Passed(rights, UnfilledColumn.in(plan.translation(), plan.namespace(), rights));
            PASSED.put(plan, passed);
        }
        for (UnfilledColumn column : passed.unfilled) {
            if (column.mayShowIn(read)) {
                throw Denials.unfilled(column, !reads.isPinned());
            }
        }
    }

    /** For a function that the companion runs, and whose reads are checked as any query is. */
    void require(SourceFunction function, RelationNamespace namespace, Rights rights, Snapshot read) {
        if (concerns(rights) && function.body().isPresent()) {
            check(changes -> changes.of(function), namespace, rights, read, former -> {
                namespace
                        .catalog("", SearchPath.EMPTY, former, true)
                        .requireExecute(function.oid(), function.name(), Actor.SESSION);
                return namespace
                        .catalog("", SearchPath.EMPTY, former, true)
                        .mayUseSchemaOf(function.oid(), Actor.SESSION);
            });
        }
    }

    /** The same for a view that the companion computes. */
    void require(Relation.SourceView view, RelationNamespace namespace, Rights rights, Snapshot read) {
        if (concerns(rights)) {
            check(changes -> changes.of(view), namespace, rights, read, former -> {
                Catalog earlier = namespace.guardedCatalog("", SearchPath.EMPTY, former, true);
                earlier.requireGrant(view.schema(), view.name());
                earlier.requireSchema(view.schema(), view.name(), Actor.SESSION);
                return namespace
                        .guardedCatalog("", SearchPath.EMPTY, rights, true)
                        .closedColumns(view, Actor.SESSION)
                        .containsAll(earlier.closedColumns(view, Actor.SESSION));
            });
        }
    }

    /** A grant here opens no table or column that was dropped before it. That holds for any source. */
    void requireEarlierGrant(BoundQuery query, Rights rights, Snapshot read, PresentTables present) {
        if (!rights.grants().owner()) {
            PastRules.gone(query, present).ifPresent(what -> {
                var former = new Rights(grantsAt(read, rights), rights.access(), rights.role());
                if (isLent(query.plan(), rights)
                        || !gaveTheSame(former, _ -> {
                            query.plan().require(former);
                            return IntStream.range(0, query.requests().size())
                                    .mapToObj(index ->
                                            Rights.Target.of(query.plan().tableOfRequest(index)))
                                    .allMatch(table -> rights.goesBySource(table) || !former.goesBySource(table));
                        })) {
                    throw Denials.redefined(what, !reads.isPinned());
                }
            });
        }
    }

    /** A view of the mirror's owner grants what it reads, and nothing says since when. */
    private static boolean isLent(QueryPlan plan, Rights rights) {
        return (!rights.grants().asSource() || !rights.grants().unrestricted().isEmpty())
                && plan.translation().guarded().stream()
                        .anyMatch(relation -> relation instanceof Relation.OwnView view && !view.invoker());
    }

    private Grants grantsAt(Snapshot read, Rights rights) {
        return shared.users().grantsAt(user, rights.grants(), read.position());
    }

    private static boolean concerns(Rights rights) {
        return !rights.grants().owner() && rights.access().exists();
    }

    private void check(
            Function<Redefinitions, List<Change>> search,
            RelationNamespace namespace,
            Rights rights,
            Snapshot read,
            Predicate<Rights> isSameUnder) {
        Snapshot newest = shared.mirror().latest(Database.LIVE).orElse(read);
        var live = new Redefinitions.At(newest, shared.translations().namespace(newest, views.seen()));
        var then = new Redefinitions.At(read.rebuiltFrom().orElse(read), namespace);
        List<Change> changes =
                search.apply(new Redefinitions(rights, then, live.position() > then.position() ? live : then));
        if (changes.isEmpty()) {
            return;
        }
        if (changes.stream().noneMatch(Change::decidesRows)) {
            SourceAccess record = RECORDS.get(read.database());
            var former = new Rights(grantsAt(read, rights), record, formerRole(rights, record));
            if (gaveTheSame(former, isSameUnder)
                    && search.apply(new Redefinitions(former, then, then)).isEmpty()) {
                return;
            }
        }
        throw Denials.redefined(
                changes.getFirst().what(), !reads.isPinned() || changes.stream().allMatch(Change::isAhead));
    }

    /** The session's role in an earlier record, if the user could take it then. */
    private Optional<RoleRights> formerRole(Rights rights, SourceAccess then) {
        SourceAccess now = rights.access();
        boolean isOwner = shared.users().grantsOf(user).get().owner();
        Optional<RoleRights> own = now.role(user).flatMap(role -> sameRole(role, now, then));
        return rights.role()
                .flatMap(role -> sameRole(role, now, then))
                .filter(taken -> isOwner
                        || own.filter(it -> it.maySetRole(taken.role().oid())).isPresent())
                .map(taken -> taken.heldBy(Optional.of(user).filter(_ -> !isOwner)));
    }

    /** Across a restore or a dump, only its name tells a role. */
    private static Optional<RoleRights> sameRole(RoleRights role, SourceAccess now, SourceAccess then) {
        return then.role(role.role().name())
                .filter(earlier -> earlier.role().oid() == role.role().oid()
                        || !then.identity().equals(now.identity()));
    }

    private static boolean gaveTheSame(Rights former, Predicate<Rights> isSameUnder) {
        try {
            return isSameUnder.test(former);
        } catch (PgException _) {
            Work.check();
            return false;
        }
    }
}
