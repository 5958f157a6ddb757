package io.tidewater.dialect.plan;

import io.tidewater.base.Work;
import io.tidewater.dialect.value.Footprint;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Equal for two plans only if they compute the same from the same tables and parameters. Plans themselves cannot be
 * compared, since each analysis makes slots and common tables of its own.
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

    private PlanKey(List<@Nullable Object> tokens) {
        this.tokens = tokens;
        hash = tokens.hashCode();
    }

    public static PlanKey of(Plan plan) {
        var writer = new Writer();
        writer.add(plan);
        return new PlanKey(writer.tokens);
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
