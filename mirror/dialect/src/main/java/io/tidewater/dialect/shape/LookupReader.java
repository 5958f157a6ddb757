package io.tidewater.dialect.shape;

import static io.tidewater.dialect.shape.NoShapeException.unless;

import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.pushdown.KeyFilter;
import io.tidewater.dialect.pushdown.ScanConditions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Takes one query apart into a {@link Lookup}.
 *
 * <p>A scan is given only conditions that pick a stretch of its key, and Java tests the rest. So the rows that it yields
 * are those that it looks at, and a limit on them bounds the work.
 */
final class LookupReader {
    private static final int MAX_TABLES = 16;
    private static final int MAX_CONDITIONS = 64;

    /** Of one expression that is computed for each row. */
    private static final int MAX_PARTS = 128;

    /** One table's way in. The conditions that it stands for are in {@code taken}. */
    private record Access(
            Plan.Scan scan, List<Slot> key, List<Expr> tests, List<Slot> joined, List<Slot> from, List<Expr> taken) {
        int openColumns() {
            return scan.table().primaryKey().size() - key.size();
        }
    }

    /** Lowest first. */
    private final List<Plan.Select> selects = new ArrayList<>();

    private final Sources sources;
    private final Set<Slot> known = new HashSet<>();
    private final Set<Slot> used = new HashSet<>();
    private final List<Plan.Projection> operands = new ArrayList<>();

    LookupReader(Plan.Select query) {
        selects.add(query);
        while (selects.getFirst().from() instanceof Plan.Select below && Barrier.cutsRows(below)) {
            selects.addFirst(below);
        }
        sources = new Sources(selects.getFirst().from(), selects.getFirst().where());
        unless(sources.scans.size() <= MAX_TABLES && sources.where.size() <= MAX_CONDITIONS, "it is too large");
    }

    Lookup read() {
        List<Access> accesses = accesses();
        selects.getLast()
                .walk(step -> unless(
                        step.expressions().stream().noneMatch(value -> value.contains(Harmless::needsSession)),
                        "it asks about its session"));
        List<Expr> where = new ArrayList<>(sources.where);
        List<Optional<List<Expr>>> outers = new ArrayList<>();
        for (Access access : accesses) {
            Optional<List<Expr>> outer = sources.outerConditions(access.scan);
            outers.add(outer.map(all -> conditions(
                    all.stream().filter(each -> !access.taken.contains(each)).toList())));
            if (outer.isEmpty()) {
                where.removeAll(access.taken);
            }
            used.addAll(access.from);
        }
        List<Expr> rest = conditions(where);
        selects.set(0, firstStep());

        List<Slot> layout =
                new ArrayList<>(operands.stream().map(Plan.Projection::slot).toList());
        List<Lookup.Table> tables = new ArrayList<>();
        for (Access access : accesses) {
            tables.add(table(access, outers.get(tables.size())));
            layout.addAll(tables.getLast().used());
        }
        return new Lookup(layout, tables, operands, rest, finishing(layout));
    }

    /** All tables, each after those that decide its key, and whole keys first. */
    private List<Access> accesses() {
        List<Plan.Scan> open = new ArrayList<>(sources.scans);
        List<Access> accesses = new ArrayList<>();
        while (!open.isEmpty()) {
            Access next = open.stream()
                    .filter(this::mayComeNext)
                    .map(this::access)
                    .filter(access -> !access.key.isEmpty())
                    .min(Comparator.comparingInt(Access::openColumns))
                    .orElseThrow(() -> new NoShapeException("it reads a table by something other than its key"));
            accesses.add(next);
            open.remove(next.scan);
            known.addAll(next.scan.slots());
        }
        return accesses;
    }

    private boolean mayComeNext(Plan.Scan scan) {
        return sources.outerConditions(scan).orElse(List.of()).stream()
                .flatMap(condition -> condition.slots().stream())
                .allMatch(slot -> known.contains(slot) || scan.slots().contains(slot));
    }

    private Access access(Plan.Scan scan) {
        List<Expr> conditions = sources.outerConditions(scan).orElse(sources.where);
        var access = new Access(
                scan, new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int id : scan.table().primaryKey()) {
            Slot slot = scan.slots().stream()
                    .filter(each -> scan.column(each).id() == id)
                    .findFirst()
                    .orElseThrow(() -> new NoShapeException("a key column is not read"));
            List<Expr> bounds = conditions.stream()
                    .filter(condition -> KeyFilter.bounds(scan, slot, condition))
                    .toList();
            access.tests.addAll(bounds);
            access.taken.addAll(bounds);
            if (bounds.stream().noneMatch(condition -> KeyFilter.fixes(scan, slot, condition))
                    && !join(access, slot, conditions)) {
                break;
            }
            access.key.add(slot);
        }
        return access;
    }

    private boolean join(Access access, Slot slot, List<Expr> conditions) {
        int id = access.scan.column(slot).id();
        for (Expr condition : conditions) {
            Optional<Slot> source = ScanConditions.equalInStoredForm(condition, access.scan, id, sources.scans);
            if (source.filter(known::contains).isPresent()) {
                access.joined.add(slot);
                access.from.add(source.get());
                return access.taken.add(condition);
            }
        }
        return false;
    }

    private Lookup.Table table(Access access, Optional<List<Expr>> outer) {
        Plan.Scan scan = access.scan;
        return new Lookup.Table(
                scan,
                Stream.concat(access.joined.stream(), scan.slots().stream().filter(used::contains))
                        .distinct()
                        .toList(),
                access.key.stream().map(slot -> scan.column(slot).name()).toList(),
                new KeyFilter(scan, access.tests, access.joined),
                access.from,
                outer);
    }

    private List<Expr> conditions(List<Expr> conditions) {
        return conditions.stream().map(this::ofRow).toList();
    }

    /** The lowest select, on rows that have passed its conditions. */
    private Plan.Select firstStep() {
        Plan.Select select = selects.getFirst();
        Plan.Arrangement cut = select.arrangement();
        return new Plan.Select(
                List.of(),
                select.from(),
                List.of(),
                select.outputs().stream()
                        .map(output -> new Plan.Projection(output.slot(), ofRow(sources.inlined(output.value()))))
                        .toList(),
                new Plan.Arrangement(
                        cut.distinctOn(),
                        SortKey.map(cut.order(), key -> ofRow(sources.inlined(key))),
                        cut.limit(),
                        cut.offset()));
    }

    private Finishing finishing(List<Slot> layout) {
        for (Plan.Select select : selects) {
            Plan.Arrangement cut = select.arrangement();
            unless(cut.limit().isKnownEarly() && cut.offset().isKnownEarly(), "its limit is not known early");
            select.arranged(cut.uncut()).expressions().forEach(LookupReader::check);
        }
        return Finishing.of(layout, selects).orElseThrow(() -> new NoShapeException("it needs the engine"));
    }

    /** Takes note of an expression that is computed for each row. */
    private Expr ofRow(Expr value) {
        Expr simple = withOperands(value);
        check(simple);
        used.addAll(simple.slots());
        return simple;
    }

    private Expr withOperands(Expr value) {
        if (value instanceof Expr.Constant || !value.isKnownEarly()) {
            return value.map(this::withOperands);
        }
        operands.add(Plan.Projection.of(value));
        return operands.getLast().slot();
    }

    private static void check(Expr value) {
        unless(
                Evaluator.canCompute(value)
                        && Harmless.cannotFail(value)
                        && value.parts().size() <= MAX_PARTS,
                "it computes something that could fail or take long");
    }
}
