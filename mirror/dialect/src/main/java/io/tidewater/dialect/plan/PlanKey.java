package io.tidewater.dialect.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import io.tidewater.base.Work;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.value.Footprint;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Equal for two plans only if they compute the same from the same tables and parameters. Plans themselves cannot be
 * compared, since each analysis makes slots and common tables of its own. Columns that a plan does not use are
 * no part of its key.
 */
public final class PlanKey {
    private static final ClassValue<RecordComponent[]> COMPONENTS = new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
            return type.getRecordComponents();
        }
    };

    /** A slot, step, common table or call that has been met before, by the order of first meetings. */
    private record Again(int number) {}

    private final List<@Nullable Object> tokens;
    private final int hash;
    private final SetMultimap<Relation.Table, Integer> usedColumns;

    private PlanKey(Writer writer) {
        tokens = writer.tokens;
        hash = tokens.hashCode();
        usedColumns = ImmutableSetMultimap.copyOf(writer.usedColumns);
    }

    public static PlanKey of(Translation translation) {
        var writer = new Writer();
        writer.add(translation.plan());
        writer.scans.forEach(writer::addNamedColumns);
        // A step such as UNION may use a column by its place alone.
        translation.scans().forEach(writer::addDeliveredColumns);
        return new PlanKey(writer);
    }

    /** The ids of the table's columns that the plan depends on. */
    public Set<Integer> usedColumns(Relation.Table table) {
        return usedColumns.get(table);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PlanKey that && hash == that.hash && tokens.equals(that.tokens);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    /** It takes records apart by reflection, so that no component which is added to a step can be forgotten here. */
    private static final class Writer {
        final List<@Nullable Object> tokens = new ArrayList<>();
        final List<Plan.Scan> scans = new ArrayList<>();
        final SetMultimap<Relation.Table, Integer> usedColumns = HashMultimap.create();
        private final IdentityHashMap<Object, Again> met = new IdentityHashMap<>();

        void add(@Nullable Object part) {
            Work.step(Footprint.OBJECT);
            if (part instanceof Slot || part instanceof Plan || part instanceof CommonTable || part instanceof Call) {
                Again again = met.putIfAbsent(part, new Again(met.size()));
                if (again != null) {
                    tokens.add(again);
                    return;
                }
            }
            switch (part) {
                case Slot slot -> addNode(Slot.class, slot.type());
                case Plan.Scan scan -> {
                    scans.add(scan);
                    Relation.Table table = scan.table();
                    addNode(Plan.Scan.class, table.schema(), table.name(), table.primaryKey(), scan.filter());
                }
                case CommonTable table ->
                    addNode(CommonTable.class, table.isShared(), table.isRecursive(), table.plan());
                case Call call -> addNode(call.operation(), call.type(), call.children());
                case List<?> list -> {
                    tokens.add(list.size());
                    list.forEach(this::add);
                }
                case Record node
                when node.getClass().getPackage().equals(Plan.class.getPackage()) -> {
                    tokens.add(node.getClass());
                    Arrays.stream(COMPONENTS.get(node.getClass())).forEach(component -> add(valueOf(component, node)));
                }
                case null, default -> tokens.add(part);
            }
        }

        void addNamedColumns(Plan.Scan scan) {
            tokens.add(Plan.Scan.class);
            for (Slot slot : scan.slots()) {
                if (met.containsKey(slot)) {
                    add(slot);
                    addColumn(scan.table(), scan.column(slot));
                }
            }
        }

        void addDeliveredColumns(ScanPlan scan) {
            tokens.add(ScanPlan.class);
            scan.outputs().forEach(output -> addColumn(scan.table(), output.column()));
        }

        private void addColumn(Relation.Table table, Relation.Attribute column) {
            tokens.add(column);
            usedColumns.put(table, column.id());
        }

        private void addNode(Object head, Object... parts) {
            tokens.add(head);
            Arrays.stream(parts).forEach(this::add);
        }

        private static @Nullable Object valueOf(RecordComponent component, Record node) {
            try {
                return component.getAccessor().invoke(node);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("Cannot read " + component, e);
            }
        }
    }
}
