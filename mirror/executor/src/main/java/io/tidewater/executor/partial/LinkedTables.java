package io.tidewater.executor.partial;

import com.google.common.collect.Lists;
import io.tidewater.dialect.analysis.Sequence;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.pushdown.ScanConditions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A FROM clause of tables that equalities link, by inner joins and by left joins to single tables. */
final class LinkedTables {
    /** A row of the child counts only beside rows of the parent that have its value. Tables go by their place in the clause. */
    record Link(int parent, int parentColumn, int child, int childColumn) {}

    /** @param padded the table whose left join has it, or -1 */
    private record Condition(Expr test, int padded) {}

    private final List<Plan.Scan> scans = new ArrayList<>();
    private final Set<Integer> padded = new HashSet<>();
    private final List<Condition> conditions = new ArrayList<>();
    private final Map<Slot, Slot> aliases = new HashMap<>();
    private final List<Expr> expressions = new ArrayList<>();
    private final List<ScanColumns> sources = new ArrayList<>();
    private final List<Link> links = new ArrayList<>();

    private LinkedTables() {}

    static Optional<LinkedTables> of(Plan from, List<Expr> where, Function<Plan.Scan, ScanColumns> sourceOf) {
        var tables = new LinkedTables();
        if (!tables.add(from)) {
            return Optional.empty();
        }
        tables.addConditions(where, -1);
        tables.scans.forEach(scan -> tables.sources.add(sourceOf.apply(scan)));
        tables.conditions.forEach(tables::addLinks);
        return Optional.of(tables);
    }

    private boolean add(Plan step) {
        switch (step) {
            case Plan.Scan scan -> scans.add(scan);
            case Plan.Join join
            when !join.keepsRight() -> {
                boolean hasLeft = add(join.left());
                int right = scans.size();
                if (!hasLeft || !add(join.right()) || (join.keepsLeft() && scans.size() != right + 1)) {
                    return false;
                }
                if (join.keepsLeft()) {
                    padded.add(right);
                }
                addConditions(join.on(), join.keepsLeft() ? right : -1);
                return join.right() instanceof Plan.Scan || !join.isLateral();
            }
            case Plan.Select select
            when worksRowByRow(select) -> {
                if (!add(select.from())) {
                    return false;
                }
                addConditions(select.where(), -1);
                for (Plan.Projection output : select.outputs()) {
                    expressions.add(output.value());
                    if (output.value() instanceof Slot slot) {
                        aliases.put(output.slot(), aliases.getOrDefault(slot, slot));
                    }
                }
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    private static boolean worksRowByRow(Plan.Select select) {
        return !Barrier.cutsRows(select)
                && select.arrangement().distinctOn().isEmpty()
                && select.arrangement().order().isEmpty()
                && select.outputs().stream()
                        .map(Plan.Projection::value)
                        .noneMatch(value -> Core.returnsSet(value)
                                || value.contains(part -> part instanceof Aggregate || Sequence.isPlace(part)));
    }

    private void addConditions(List<Expr> tests, int ofPadded) {
        expressions.addAll(tests);
        tests.forEach(test -> conditions.add(new Condition(test, ofPadded)));
    }

    private Expr unaliased(Expr value) {
        return value instanceof Slot slot ? aliases.getOrDefault(slot, slot) : value.map(this::unaliased);
    }

    private void addLinks(Condition condition) {
        if (condition.test.slots().size() != 2) {
            return;
        }
        Expr test = unaliased(condition.test);
        for (Slot slot : test.slots()) {
            int child = tableOf(slot);
            if (child < 0) {
                continue;
            }
            Plan.Scan scan = scans.get(child);
            ScanConditions.equalInStoredForm(test, scan, scan.column(slot).id(), scans)
                    .ifPresent(other -> {
                        int parent = tableOf(other);
                        boolean holds = condition.padded >= 0
                                ? condition.padded == child
                                : !padded.contains(child) && !padded.contains(parent);
                        if (holds && parent >= 0 && parent != child) {
                            links.add(new Link(parent, columnOf(parent, other), child, columnOf(child, slot)));
                        }
                    });
        }
    }

    private int tableOf(Slot slot) {
        return IntStream.range(0, sources.size())
                .filter(table -> columnOf(table, slot) >= 0)
                .findFirst()
                .orElse(-1);
    }

    private int columnOf(int table, Slot slot) {
        return sources.get(table).columns().getOrDefault(slot, -1);
    }

    /** For each table, the index of its scan among the statement's. */
    List<Integer> scans() {
        return Lists.transform(sources, ScanColumns::scan);
    }

    /** All that is computed on the way from the scans to the joined rows. */
    List<Expr> expressions() {
        return expressions;
    }

    /** Links that reach every other table from the root, each after the one to its parent. Empty if there are none. */
    Optional<List<Link>> treeFrom(int root) {
        List<Integer> reached = new ArrayList<>(List.of(root));
        List<Link> tree = new ArrayList<>();
        for (int next = 0; next < reached.size(); next++) {
            for (Link link : links) {
                if (link.parent == reached.get(next) && !reached.contains(link.child)) {
                    reached.add(link.child);
                    tree.add(link);
                }
            }
        }
        return Optional.of(tree).filter(_ -> reached.size() == scans.size() && !padded.contains(root));
    }
}
