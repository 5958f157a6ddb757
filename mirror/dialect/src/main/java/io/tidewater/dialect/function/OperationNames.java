package io.tidewater.dialect.function;

import com.google.common.collect.ImmutableBiMap;
import com.google.common.collect.Streams;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Operation;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The names by which one process tells another of an operation. */
public final class OperationNames {
    private static final ImmutableBiMap<String, Operation> BY_NAME = Streams.concat(
                    FunctionTable.operations().stream(),
                    Arrays.stream(Comparison.values()).map(Comparison::operation),
                    Stream.of(Core.CONVERT, Core.WIDEN, Core.RELABEL, Core.STARTS_WITH),
                    Stream.of(Core.AND, Core.OR, Core.NOT, Core.CASE, Core.COALESCE),
                    Stream.of(Core.IS_NULL, Core.IS_DISTINCT, Core.IN, Core.IN_ARRAY))
            .distinct()
            .collect(ImmutableBiMap.toImmutableBiMap(
                    operation -> operation.equals(Core.WIDEN) ? "widen" : operation.name(), operation -> operation));

    private OperationNames() {}

    public static Optional<String> of(Operation operation) {
        return Optional.ofNullable(BY_NAME.inverse().get(operation));
    }

    public static Operation named(String name) {
        return Objects.requireNonNull(BY_NAME.get(name), name);
    }
}
