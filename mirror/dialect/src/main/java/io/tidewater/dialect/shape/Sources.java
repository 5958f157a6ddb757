package io.tidewater.dialect.shape;

import com.google.common.collect.Streams;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.pushdown.ScanConditions;
import io.tidewater.dialect.syntax.Source;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A FROM clause as a flat list of tables and conditions, and the ways to join those tables along their keys. */
final class Sources {
    /**
     * @param keyFrom empty for the first table
     * @param equalities the conditions that {@code keyFrom} stands for
     */
    record Joined(Plan.Scan scan, List<Slot> keyFrom, List<Expr> equalities, Optional<List<Expr>> outer) {}

    private static final String NOT_TABLES = "it reads something other than tables with inner or left joins";

    final List<Plan.Scan> scans = new ArrayList<>();
    final List<Expr> where = new ArrayList<>();
    private final Map<Plan.Scan, List<Expr>> outerConditions = new HashMap<>();
    private final Map<Slot, Expr> definitions = new HashMap<>();

    Sources(Plan from, List<Expr> conditions) {
        add(from);
        where.addAll(inlined(conditions));
    }

    /** The conditions of the left join whose right side the table is, if it is one. */
    Optional<List<Expr>> outerConditions(Plan.Scan scan) {
        return Optional.ofNullable(outerConditions.get(scan));
    }

    /** In terms of the tables' own slots. */
    Expr inlined(Expr value) {
        return value instanceof Slot slot ? definitions.getOrDefault(slot, slot) : value.map(this::inlined);
    }

    private List<Expr> inlined(List<Expr> values) {
        return values.stream().map(this::inlined).toList();
    }

    private void add(Plan plan) {
        switch (opened(plan)) {
            case Plan.Scan scan -> {
                NoShapeException.unless(!scans.contains(scan), "it joins a WITH query to itself");
                scans.add(scan);
            }
            case Plan.Join join
            when join.type() == Source.JoinType.INNER && !join.isLateral() -> {
                add(join.left());
                add(join.right());
                where.addAll(inlined(join.on()));
            }
            case Plan.Join(Source.JoinType type, Plan left, Plan right, List<Expr> on)
            when type == Source.JoinType.LEFT -> {
                add(left);
                addOuter(opened(right), on);
            }
            case Plan.Select select
            when isPlain(select) -> {
                add(select.from());
                where.addAll(inlined(select.where()));
                select.outputs().forEach(output -> definitions.put(output.slot(), inlined(output.value())));
            }
            default -> throw new NoShapeException(NOT_TABLES);
        }
    }

    /** A subquery of one table is joined as that table, under its conditions too. */
    private void addOuter(Plan right, List<Expr> on) {
        var inner = new Sources(right, List.of());
        NoShapeException.unless(inner.scans.size() == 1, NOT_TABLES);
        Plan.Scan scan = inner.scans.getFirst();
        add(scan);
        if (!right.equals(scan)) {
            Slot key = scan.slots().stream()
                    .filter(slot ->
                            scan.table().primaryKey().contains(scan.column(slot).id()))
                    .findFirst()
                    .orElseThrow(() -> new NoShapeException(NOT_TABLES));
            for (Slot slot : right.slots()) {
                Expr value = inner.inlined(slot);
                NoShapeException.unless(scan.slots().containsAll(value.slots()), NOT_TABLES);
                definitions.put(slot, value instanceof Slot ? value : Core.ifPresent(key, value));
            }
        }
        outerConditions.put(
                scan,
                Stream.concat(inlined(inner.where).stream(), inlined(on).stream())
                        .toList());
    }

    /** A use of a WITH query as a subquery. PostgreSQL computes all of one that is used twice, errors included. */
    static Plan opened(Plan plan) {
        if (!(plan instanceof Plan.Reference reference) || reference.table().isRecursive()) {
            return plan;
        }
        Plan query = reference.table().plan();
        boolean harmless = reference.table().references() == 1
                || query.expressions().stream()
                        .allMatch(value -> value.parts().stream()
                                .allMatch(part -> part.isKnownEarly()
                                        || !(part instanceof Call call)
                                        || Harmless.isHarmless(call)));
        return harmless
                ? Plan.Select.of(
                        query,
                        List.of(),
                        Streams.zip(reference.slots().stream(), query.slots().stream(), Plan.Projection::new)
                                .toList())
                : plan;
    }

    /** A barrier is too, since no error of a shape or a lookup reaches the client: the query is then scanned. */
    private static boolean isPlain(Plan.Select select) {
        return !Barrier.cutsRows(select)
                && select.arrangement().distinctOn().isEmpty()
                && select.arrangement().order().stream().allMatch(key -> Harmless.cannotFail(key.value()))
                && select.expressions().stream()
                        .noneMatch(value -> Core.returnsSet(value) || value.contains(Aggregate.class::isInstance));
    }

    /** All tables, starting with the one given, each after those that decide its key. Empty if there is no such order. */
    Optional<List<Joined>> joinedFrom(Plan.Scan first) {
        if (outerConditions.containsKey(first)) {
            return Optional.empty();
        }
        List<Joined> joined = new ArrayList<>(List.of(new Joined(first, List.of(), List.of(), Optional.empty())));
        Set<Slot> known = new HashSet<>(first.slots());
        while (joined.size() < scans.size()) {
            Optional<Joined> next = scans.stream()
                    .filter(scan -> joined.stream().noneMatch(done -> done.scan.equals(scan)))
                    .flatMap(scan -> byKey(scan, known).stream())
                    .findFirst();
            if (next.isEmpty()) {
                return Optional.empty();
            }
            joined.add(next.get());
            known.addAll(next.get().scan.slots());
        }
        return Optional.of(joined);
    }

    private Optional<Joined> byKey(Plan.Scan scan, Set<Slot> known) {
        List<Expr> conditions = outerConditions.getOrDefault(scan, where);
        List<Slot> keyFrom = new ArrayList<>();
        List<Expr> equalities = new ArrayList<>();
        for (int id : scan.table().primaryKey()) {
            for (Expr condition : conditions) {
                Optional<Slot> source = ScanConditions.equalInStoredForm(condition, scan, id, scans);
                if (source.filter(known::contains).isPresent()) {
                    keyFrom.add(source.get());
                    equalities.add(condition);
                    break;
                }
            }
        }
        Optional<List<Expr>> outer = Optional.ofNullable(outerConditions.get(scan))
                .map(all ->
                        all.stream().filter(each -> !equalities.contains(each)).toList());
        boolean decided = !keyFrom.isEmpty()
                && keyFrom.size() == scan.table().primaryKey().size()
                && outer.orElse(List.of()).stream()
                        .flatMap(each -> each.slots().stream())
                        .allMatch(slot -> known.contains(slot) || scan.slots().contains(slot));
        return decided ? Optional.of(new Joined(scan, keyFrom, equalities, outer)) : Optional.empty();
    }
}
