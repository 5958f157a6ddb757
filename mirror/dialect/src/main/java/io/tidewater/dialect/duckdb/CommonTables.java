package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes common tables. The engine loses columns when it flattens a subquery that defines one, so they all stand at the
 * head of the statement. Those that cannot, because they read an outer row, are written out at each use, and
 * {@link Ties} makes the copies agree.
 */
final class CommonTables {
    /** A chain of tables that each use the last one twice would double at every link. */
    private static final int MAX_COPIES = 1000;

    /** The engine's time to plan doubles with each grouping or subquery within another, unless a materialized table parts them. */
    private static final int USUAL_DEPTH = 6;

    private static final int MAX_DEPTH = 18;

    private record Repeated(String reader, List<String> definitions) {}

    private final PlanWriter plans;
    private final Arms.Tables arms;
    private final Map<CommonTable, String> names = new HashMap<>();

    /** The recursive tables that are being written. */
    private final Set<CommonTable> recurring = new HashSet<>();

    private final Set<CommonTable> copied = new HashSet<>();
    /** The tables at the head that a copy reads. */
    private final Set<CommonTable> readByCopies = new HashSet<>();

    /** The tables that are computed once for each run of the query that defines them. */
    private final Set<CommonTable> readOnce = new HashSet<>();

    private final Map<Plan.Select, Repeated> subqueries = new HashMap<>();
    private final Map<CommonTable, Integer> depths = new HashMap<>();
    /** The definitions of deep steps, each after those that it reads. */
    private final List<String> parted = new ArrayList<>();

    /** The recursion within whose rounds a query is being written. */
    private @Nullable CommonTable inRounds;

    private boolean inCopy;
    private int copies;
    private int depth;
    private int partings;

    CommonTables(PlanWriter plans, Arms.Tables arms) {
        this.plans = plans;
        this.arms = arms;
    }

    /** Call this before a select is written. A sole reader within a further subquery would compute its table for each row. */
    void noteReaders(Plan.Select select) {
        select.with().stream()
                .filter(table -> table.references() == 1 && readsDirectly(select.from(), table))
                .forEach(readOnce::add);
    }

    private static boolean readsDirectly(Plan plan, CommonTable table) {
        return switch (plan) {
            case Plan.Reference reference -> reference.table().equals(table);
            case Plan.Select select -> readsDirectly(select.from(), table);
            case Plan.Join join when join.isLateral() -> readsDirectly(join.left(), table);
            default -> plan.inputs().stream().anyMatch(input -> readsDirectly(input, table));
        };
    }

    /** The table as an item of a FROM clause. */
    String item(CommonTable table) {
        if (table.equals(inRounds)) {
            return "(SELECT * FROM " + name(table) + " WHERE answer IS NULL)";
        } else if (recurring.contains(table) || isIndependent(table.plan())) {
            depths.merge(table, depth, Math::max);
            if (inCopy) {
                readByCopies.add(table);
            }
            return name(table);
        } else if (++copies > MAX_COPIES) {
            throw new PgException(SqlState.STATEMENT_TOO_COMPLEX, "the query is too complex");
        } else if (table.plan().isVolatile()) {
            throw PgException.unsupported("a volatile function in a WITH query that reads an outer row");
        } else if (!table.isRecursive()) {
            // A later reader may ask for the arms' numbers, and all copies must come from one plan.
            Plan rows = table.isShared() ? arms.of(table).rows() : arms.planOf(table);
            return "(" + copy(table.isShared() && !readOnce.contains(table), () -> plans.query(rows)) + ")";
        }
        // The recursion is among the tables that it reads, and the others that read an outer row are written within it.
        table.plan().commonTables().stream()
                .map(CommonTable::plan)
                .filter(plan -> !isIndependent(plan))
                .forEach(plan -> plan.walk(CommonTables::refuseNesting));
        copied.add(table);
        return "(WITH RECURSIVE " + copy(true, () -> definition(table)) + " SELECT * FROM " + name(table) + ")";
    }

    /** @param shared whether all that is written must give the same rows as its other copies */
    String copy(boolean shared, Supplier<String> writer) {
        boolean outer = inCopy;
        inCopy |= shared;
        String sql = writer.get();
        inCopy = outer;
        return sql;
    }

    /** Writes a subquery that the statement holds more than once, as a table of its own if it can be one. */
    String repeated(Plan.Select query, boolean withinCorrelated, Supplier<String> writer) {
        if (withinCorrelated || !isIndependent(query)) {
            return copy(true, writer);
        } else if (!subqueries.containsKey(query)) {
            int before = parted.size();
            String reader = part(writer.get());
            subqueries.put(
                    query,
                    new Repeated(reader, List.copyOf(new LinkedHashSet<>(parted.subList(before, parted.size())))));
        }
        // This use may be in a table that is written later, and so stands ahead of the first use.
        Repeated repeated = Objects.requireNonNull(subqueries.get(query));
        parted.addAll(repeated.definitions());
        return repeated.reader();
    }

    boolean isInCopy() {
        return inCopy;
    }

    /** Writes a grouping or a subquery, as a table of its own if it lies deep. Within a correlated subquery the engine mishandles such a table. */
    String deeper(Plan step, boolean withinCorrelated, Supplier<String> writer) {
        int outer = depth;
        boolean parts = outer >= USUAL_DEPTH && !withinCorrelated && isIndependent(step);
        if (!parts && outer >= MAX_DEPTH) {
            throw new PgException(
                    SqlState.STATEMENT_TOO_COMPLEX, "the query nests too many correlated subqueries and groupings");
        }
        depth = parts ? 1 : outer + 1;
        String query = writer.get();
        depth = outer;
        return parts ? part(query) : query;
    }

    /** Writes a step. Within rounds it becomes a table of its own if it can, so that each round meets the same rows. */
    String once(Plan step, boolean withinCorrelated, Supplier<String> writer) {
        CommonTable recursion = inRounds;
        if (recursion == null || withinCorrelated || !isIndependent(step)) {
            return writer.get();
        }
        inRounds = null;
        String query = writer.get();
        inRounds = recursion;
        return part(query);
    }

    /** Whether, within a correlated subquery, the engine would run the step for each outer row, and break its ties anew. */
    boolean wouldChooseAnew(Plan step) {
        return step.commonTables().stream().anyMatch(table -> table.isRecursive() || isMaterialized(table))
                && Ties.canShowInSteps(step)
                && isIndependent(step);
    }

    private boolean isMaterialized(CommonTable table) {
        return table.references() > 1
                || readByCopies.contains(table)
                || table.plan().isVolatile();
    }

    boolean canRunInRounds(Plan.Select query) {
        return recurring.isEmpty() && !query.isCorrelated();
    }

    /**
     * A recursion whose rounds also give the rows of a query that reads it. See {@link Rounds}. Those rows have an
     * {@code answer}, which differs in each so that a UNION keeps them all.
     *
     * @param outputs the slots that the query is asked for
     */
    String rounds(CommonTable table, List<Slot> outputs, Supplier<String> query) {
        var union = (Plan.Combination) table.plan();
        union.slots().forEach(plans::use);
        String first = plans.query(union.left());
        copied.add(table);
        recurring.add(table);
        inRounds = table;
        String answers = query.get();
        String next = plans.query(union.right());
        inRounds = null;
        recurring.remove(table);
        String ofRecursion = "SELECT NULL::UUID AS answer" + columns(union.slots(), true) + columns(outputs, false);
        String ofQuery = "SELECT uuid()" + columns(union.slots(), false) + columns(outputs, true);
        return "(WITH RECURSIVE %1$s AS ((%2$s FROM (%3$s)) UNION %4$s ((%2$s FROM (%5$s)) UNION ALL (%6$s FROM (%7$s)))) SELECT * FROM %1$s)"
                .formatted(name(table), ofRecursion, first, union.all() ? "ALL" : "", next, ofQuery, answers);
    }

    /** Defines a table that the statement's own plan lacks, ahead of its uses. */
    void define(CommonTable table) {
        table.plan().slots().forEach(plans::use);
        String query = plans.query(table.plan());
        parted.add(name(table) + " AS MATERIALIZED (" + query + ")");
    }

    private String columns(List<Slot> slots, boolean filled) {
        return slots.stream()
                .map(slot -> ", "
                        + (filled ? "" : Carriers.cast("NULL", slot.type().engineName()) + " AS ") + plans.use(slot))
                .collect(Collectors.joining());
    }

    /** Has the query computed before the statement's body. */
    String part(String query) {
        String name = "p" + partings++;
        parted.add(name + " AS MATERIALIZED (" + query + ")");
        return "SELECT * FROM " + name;
    }

    /** The WITH clause of a statement whose body has been written. A table is written after all that use it. */
    String with(Plan statement) {
        Deque<String> definitions = new ArrayDeque<>(parted);
        for (CommonTable table : statement.commonTables().reversed()) {
            if (names.containsKey(table) && !copied.contains(table)) {
                parted.clear();
                depth = depths.getOrDefault(table, 0);
                definitions.addFirst(definition(table));
                parted.reversed().forEach(definitions::addFirst);
            }
        }
        return definitions.isEmpty()
                ? ""
                : "WITH RECURSIVE " + String.join(", ", new LinkedHashSet<>(definitions)) + " ";
    }

    /** The engine cannot flatten one correlation within another across a recursion. */
    private static void refuseNesting(Plan step) {
        boolean nested = (step instanceof Plan.Join join && join.isLateral())
                || step.expressions().stream()
                        .anyMatch(each -> each.contains(part -> part instanceof Expr.Subquery subquery
                                && subquery.query().isCorrelated()));
        if (nested) {
            throw PgException.unsupported("a correlated subquery in a recursive query that reads an outer row");
        }
    }

    private boolean isIndependent(Plan plan) {
        return !plan.isCorrelated() && Collections.disjoint(plan.commonTables(), recurring);
    }

    /** Whether the rows come one round at a time from a recursion, which may have no end. */
    boolean streamsRecursion(Plan plan) {
        return switch (plan) {
            case Plan.Reference(CommonTable table, var _) ->
                table.isRecursive() ? !recurring.contains(table) : streamsRecursion(table.plan());
            case Plan.Select select -> streamsRecursion(select.from());
            default -> false;
        };
    }

    private String name(CommonTable table) {
        return names.computeIfAbsent(table, _ -> "w" + names.size());
    }

    private String definition(CommonTable table) {
        if (!table.isRecursive()) {
            return name(table) + (isMaterialized(table) ? " AS MATERIALIZED (" : " AS NOT MATERIALIZED (")
                    + plans.query(arms.planOf(table)) + ")";
        }
        table.plan().slots().forEach(plans::use);
        recurring.add(table);
        String query = plans.query(table.plan());
        recurring.remove(table);
        return name(table) + " AS (" + query + ")";
    }
}
