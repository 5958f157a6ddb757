package io.tidewater.query.plan;

import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.pushdown.FeedColumns;
import io.tidewater.engine.result.Answer;
import io.tidewater.pgsql.PgException;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.FeedChecks;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.vector.LongVector;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Keeps a reader of a feed from passing missing entries unawares. A scan that is told where it begins fails if it lacks an
 * entry from there on, so the rest of the query may do anything with its rows. Any other scan gives what is kept, so the query
 * must not pick those rows by position or time.
 */
public final class FeedBounds {
    private static final Set<Integer> BOUNDED = Set.of(ChangeColumns.POSITION.id(), ChangeColumns.COMMIT_TIME.id());

    private static final String PLAIN_FORM =
            "In the WHERE that reads the feed, write _position > a constant, a parameter or an uncorrelated subquery of type bigint."
                    + " To read all that is kept, write _position >= the oldest_position of tidewater.tables.";

    private record Read(Plan.Scan step, ScanRequest request) {
        List<Slot> columns() {
            return step.slots().stream()
                    .filter(slot -> BOUNDED.contains(step.column(slot).id()))
                    .toList();
        }
    }

    private FeedBounds() {}

    /**
     * Computes the bounds that subqueries give, so that the scans are told of them.
     *
     * @param run answers a subquery, at the query's own position
     * @throws PgException if the query could pass missing entries
     */
    public static BoundQuery settle(BoundQuery query, Function<BoundQuery, Answer> run) {
        if (!query.readsFeed()) {
            return query;
        }
        List<Read> reads = reads(query);
        List<Slot> columns =
                reads.stream().flatMap(read -> read.columns().stream()).toList();
        // An error's text could show a hidden row that the query itself never comes to.
        boolean needsBounds =
                !query.plan().translation().hidesRows() && reads.stream().anyMatch(read -> mayMissEntries(read, query));
        BoundQuery settled = new FeedColumns(query.plan().translation().plan(), columns)
                .withKnownBounds(subquery -> valueOf(query.with(query.plan().derived(subquery)), run, needsBounds))
                .map(plan -> query.with(query.plan().derived(plan)))
                .orElse(query);
        reads(settled).forEach(read -> requirePlainBounds(read, settled));
        return settled;
    }

    /** For a scan of the companion's, which may keep a condition to itself. */
    public static void requireOwnStart(BoundQuery scan) {
        for (Read read : reads(scan)) {
            if (mayMissEntries(read, scan) && BOUNDED.stream().anyMatch(read.request()::uses)) {
                throw refusal(
                        "in a statement that needs the companion, using _position or _commit_time without a bound");
            }
        }
    }

    private static void requirePlainBounds(Read read, BoundQuery query) {
        Plan.Select plan = query.plan().translation().plan();
        if (mayMissEntries(read, query)) {
            var columns = new FeedColumns(plan, read.columns());
            // What one scan leaves out by an upper bound is what another keeps, as with EXCEPT.
            if (columns.hasOtherCondition() || (columns.hasUpperBound() && isReadTwice(read, query))) {
                throw refusal("this condition on _position or _commit_time");
            }
        } else if (read.request().filter().equals(Filter.FALSE)
                && hasBreaks(read, query)
                && new FeedColumns(plan, read.columns())
                        .knownBounds()
                        .anyMatch(bound -> query.binding().evaluator().value(bound) == null)) {
            throw refusal("a null bound of _position or _commit_time");
        }
    }

    private static boolean isReadTwice(Read read, BoundQuery query) {
        return reads(query).stream()
                        .filter(other ->
                                other.request().tableId() == read.request().tableId())
                        .count()
                > 1;
    }

    private static boolean mayMissEntries(Read read, BoundQuery query) {
        return !FeedChecks.hasStart(read.request().filter()) && hasBreaks(read, query);
    }

    private static boolean hasBreaks(Read read, BoundQuery query) {
        return query.scope().snapshot().feedHasBreaks(read.request().tableId());
    }

    private static List<Read> reads(BoundQuery query) {
        QueryPlan plan = query.plan();
        return plan.translation().scans().stream()
                .filter(scan -> plan.requestIndex(scan.index()) >= 0)
                .map(scan -> read(scan, query))
                .filter(read -> read.request().kind() == ScanRequest.Kind.FEED)
                .toList();
    }

    private static Read read(ScanPlan scan, BoundQuery query) {
        return new Read(scan.step(), query.requests().get(query.plan().requestIndex(scan.index())));
    }

    private static PgException refusal(String what) {
        return PgException.unsupported(what + ", on a change feed that lacks entries or after positions were skipped,")
                .withHint(PLAIN_FORM);
    }

    /** @param isNeeded whether its error says more than the refusal that would follow */
    private static Optional<Expr> valueOf(BoundQuery subquery, Function<BoundQuery, Answer> run, boolean isNeeded) {
        try (Answer answer = run.apply(subquery)) {
            return Optional.ofNullable(answer.next())
                    .map(batch -> (LongVector) batch.columns().getFirst())
                    .map(column -> new Expr.Constant(
                            column.isNull(0) ? null : column.get(0),
                            subquery.plan()
                                    .translation()
                                    .plan()
                                    .slots()
                                    .getFirst()
                                    .type()));
        } catch (PgException e) {
            // The query itself fails with these only if it comes to need the value.
            if (isNeeded || !(e.code().startsWith("21") || e.code().startsWith("22"))) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
