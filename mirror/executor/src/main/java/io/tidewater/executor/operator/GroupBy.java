package io.tidewater.executor.operator;

import com.google.common.collect.Lists;
import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.aggregate.Aggregates;
import io.tidewater.executor.aggregate.BatchGroups;
import io.tidewater.executor.key.GroupTable;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.Codes;
import io.tidewater.executor.vector.EntryMap;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.StateCodec;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One row for each group of each grouping set. In a correlated step, each owner has groups of its own. */
final class GroupBy implements Operator, Folding {
    /**
     * @param keys the places of its keys among all
     * @param deciding so many of those come first, and decide the others
     * @param marks the value of each call of {@code grouping}
     */
    private record GroupingSet(List<Integer> keys, int deciding, List<Long> marks) {}

    /** With fewer streamed rows for each, remembering a held row's group does not pay. */
    private static final int ROWS_PER_HELD_ROW = 4;

    private final Operator input;
    private final boolean correlated;
    private final List<Formula> keys;

    /** Those that the keys read. */
    private final List<Slot> keyOperands;

    private final Aggregates aggregates;
    private final List<GroupingSet> sets;
    /** Of the keys, the aggregates and the marks. */
    private final Slot[] slots;

    /** @param calls those of the grouping's aggregates that are used */
    GroupBy(
            Operator input,
            boolean correlated,
            Plan.Grouping grouping,
            List<Plan.Projection> calls,
            PlanCompiler compiler) {
        this.input = input;
        this.correlated = correlated;
        List<Plan.Projection> marks = calls.stream().filter(GroupBy::isMark).toList();
        List<Plan.Projection> totals =
                calls.stream().filter(call -> !isMark(call)).toList();
        keys = compiler.formulas(Lists.transform(grouping.keys(), Plan.Projection::value));
        keyOperands = List.copyOf(compiler.facts()
                .of(Lists.transform(grouping.keys(), Plan.Projection::value))
                .outer());
        aggregates = Aggregates.compile(
                totals.stream().map(call -> (Aggregate) call.value()).toList(), compiler::expression);
        List<Slot> keySlots = Lists.transform(grouping.keys(), Plan.Projection::slot);
        sets = grouping.sets().stream()
                .map(set -> {
                    Set<Slot> decided = decidedAmong(set, grouping.from());
                    return new GroupingSet(
                            set.stream()
                                    .sorted(Comparator.comparing(decided::contains))
                                    .map(keySlots::indexOf)
                                    .toList(),
                            (int) set.stream()
                                    .filter(key -> !decided.contains(key))
                                    .count(),
                            marks.stream()
                                    .map(call -> mark((Aggregate) call.value(), set))
                                    .toList());
                })
                .toList();
        slots = Project.slotsOf(
                Stream.of(grouping.keys(), totals, marks).flatMap(List::stream).toList());
    }

    /** The other columns of each table whose primary key is among the keys. */
    private static Set<Slot> decidedAmong(List<Slot> keys, Plan from) {
        Set<Slot> decided = new HashSet<>();
        if (from instanceof Plan.Join join) {
            join.inputs().forEach(side -> decided.addAll(decidedAmong(keys, side)));
        } else if (from instanceof Plan.Scan scan && !scan.table().primaryKey().isEmpty()) {
            List<Integer> primaryKey = scan.table().primaryKey();
            List<Slot> own = scan.slots().stream().filter(keys::contains).toList();
            if (Lists.transform(own, slot -> scan.column(slot).id()).containsAll(primaryKey)) {
                own.stream()
                        .filter(slot -> !primaryKey.contains(scan.column(slot).id()))
                        .forEach(decided::add);
            }
        }
        return decided;
    }

    private static boolean isMark(Plan.Projection call) {
        return ((Aggregate) call.value()).function() == AggregateFunction.GROUPING;
    }

    private static long mark(Aggregate call, List<? extends Expr> set) {
        long bits = 0;
        for (Expr key : call.arguments()) {
            bits = 2 * bits + (set.contains(key) ? 0 : 1);
        }
        return bits;
    }

    @Override
    public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
        Folded streamed = run.streamed(this);
        RowSet folded = correlated && streamed instanceof StreamedScan scan
                ? scan.rowsFor(outer, run)
                : streamed == null ? null : streamed.rows(run);
        if (folded != null) {
            return folded;
        }
        var all = new AllSets(outer, false);
        all.add(input.run(run, outer, null), run);
        Work.charge(all.retainedBytes());
        return all.rows(run);
    }

    /** Whether its rows may come block by block. */
    boolean canFold() {
        return aggregates.takeBatches();
    }

    @Override
    public Partial begin(QueryRun run) {
        return new AllSets(run.outer(), true);
    }

    private final class AllSets implements Partial {
        private final RowSet outer;
        private final List<OneSet> parts = new ArrayList<>(sets.size());
        private boolean hasRows;

        AllSets(RowSet outer, boolean inBlocks) {
            this.outer = outer;
            sets.forEach(set -> parts.add(new OneSet(set, correlated ? outer : RowSet.ONE_ROW, inBlocks)));
        }

        @Override
        public void add(QueryRun run) {
            add(input.run(run, run.viewOfOuter(), null), run);
        }

        void add(RowSet rows, QueryRun run) {
            if (rows.isEmpty()) {
                return;
            }
            hasRows = true;
            Codes origins = parts.size() == 1 && sets.getFirst().keys.size() > 1 && run.takesBlocks() && !correlated
                    ? rows.heldOriginsOf(keyOperands)
                    : null;
            if (origins != null && origins.entryCount() <= run.streamedRows() / ROWS_PER_HELD_ROW) {
                parts.getFirst().add(rows, origins, run);
                return;
            }
            List<Vector> values = Formula.evaluate(keys, rows, run);
            for (OneSet part : parts) {
                part.add(rows, values, run);
            }
        }

        /** The one with more groups takes the other's. */
        @Override
        public Partial merged(Partial partial, QueryRun run) {
            var other = (AllSets) partial;
            if (!hasRows || !other.hasRows) {
                return hasRows ? this : other;
            } else if (other.size() > size()) {
                return other.merged(this, run);
            }
            for (int i = 0; i < parts.size(); i++) {
                parts.get(i).merge(other.parts.get(i));
            }
            return this;
        }

        @Override
        public void writeTo(ByteOutput out, Set<Slot> apart, QueryRun run) {
            out.writeBoolean(hasRows);
            for (int i = 0; hasRows && i < parts.size(); i++) {
                OneSet part = parts.get(i);
                StateCodec.writeVectors(out, part.groups.keys());
                part.totals.writeTo(out, part.count(), apart);
            }
        }

        @Override
        public void mergeFrom(ByteInput in, QueryRun run) {
            if (!in.readBoolean()) {
                return;
            }
            hasRows = true;
            for (OneSet part : parts) {
                List<Vector> found = StateCodec.readVectors(in);
                int[] numbers = found.isEmpty()
                        ? new int[1]
                        : Arrays.copyOf(part.groups.add(found), found.getFirst().size());
                part.totals.mergeFrom(in, numbers, part.count());
            }
        }

        @Override
        public RowSet rows(QueryRun run) {
            List<RowSet> all = new ArrayList<>(parts.size());
            for (OneSet part : parts) {
                if (!hasRows && part.set.keys.isEmpty()) {
                    part.add(RowSet.EMPTY, List.of(), run);
                }
                all.add(part.rows(run));
            }
            return Append.all(all, slots, outer);
        }

        @Override
        public int size() {
            int most = 0;
            for (OneSet part : parts) {
                most = Math.max(most, part.count());
            }
            return most;
        }

        @Override
        public long retainedBytes() {
            long bytes = 0;
            for (OneSet part : parts) {
                bytes += part.retainedBytes();
            }
            return bytes;
        }
    }

    /** The groups of one set. Without keys, it has one for each owner, even for one without rows. */
    private final class OneSet {
        final GroupingSet set;
        final GroupTable groups;
        final Aggregates.Accumulated totals;
        private final RowSet owners;
        private @Nullable EntryMap ofHeldRows;

        OneSet(GroupingSet set, RowSet owners, boolean inBlocks) {
            this.set = set;
            this.owners = owners;
            groups = new GroupTable(set.deciding + (correlated ? 1 : 0));
            totals = aggregates.accumulate(inBlocks);
        }

        int count() {
            return set.keys.isEmpty() ? owners.size() : groups.count();
        }

        void add(RowSet rows, List<Vector> values, QueryRun run) {
            run.handle(rows.size());
            addTotals(rows, set.keys.isEmpty() ? rows.atLeastOwners() : groupsOf(rows, values), run);
        }

        /** For keys that all come from one held side, as a customer's id and name do. They are computed once for each row there. */
        void add(RowSet rows, Codes origins, QueryRun run) {
            run.handle(rows.size());
            int[] ofRows = Arena.atLeastInts(rows.size());
            if (ofHeldRows == null) {
                ofHeldRows = new EntryMap();
            }
            ofHeldRows.map(origins, ofRows, fresh -> {
                RowSet firsts = rows.keep(fresh);
                return groupsOf(firsts, Formula.evaluate(keys, firsts, run));
            });
            addTotals(rows, ofRows, run);
        }

        private int[] groupsOf(RowSet rows, List<Vector> values) {
            List<Vector> by = rows.ownerKeys();
            for (int key : set.keys) {
                by.add(values.get(key));
            }
            return groups.add(by);
        }

        private void addTotals(RowSet rows, int[] ofRows, QueryRun run) {
            boolean fillsNewGroups = !set.keys.isEmpty() || (!correlated && !rows.isEmpty());
            totals.add(new OperandRows(rows, run), new BatchGroups(ofRows, rows.size(), count(), fillsNewGroups), run);
        }

        long retainedBytes() {
            return groups.retainedBytes()
                    + totals.retainedBytes()
                    + (ofHeldRows == null ? 0 : ofHeldRows.retainedBytes());
        }

        void merge(OneSet other) {
            int[] numbers = set.keys.isEmpty()
                    ? Selections.all(count())
                    : Selections.first(groups.add(other.groups.keys()), other.count());
            totals.merge(other.totals, numbers, count());
        }

        RowSet rows(QueryRun run) {
            int count = count();
            if (count == 0) {
                return RowSet.EMPTY;
            }
            run.handle(count);
            List<Vector> found = groups.keys();
            Vector[] columns = new Vector[slots.length];
            int next = 0;
            for (; next < keys.size(); next++) {
                int place = set.keys.indexOf(next);
                columns[next] = place < 0
                        ? Vector.repeat(slots[next].type(), null, count)
                        : found.get(found.size() - set.keys.size() + place);
            }
            for (Vector total : totals.results(count)) {
                columns[next++] = total;
            }
            for (Long mark : set.marks) {
                columns[next++] = Vector.repeat(SqlType.INT8, mark, count);
            }
            if (set.keys.isEmpty()) {
                return owners.with(slots, columns);
            }
            RowSet grouped = RowSet.of(count, slots, columns);
            return correlated ? grouped.ownedBy(owners, RowSet.numbers((LongValues) found.getFirst())) : grouped;
        }
    }
}
