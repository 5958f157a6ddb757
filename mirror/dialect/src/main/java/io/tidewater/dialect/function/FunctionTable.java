package io.tidewater.dialect.function;

import io.tidewater.dialect.function.Overload.Role;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Every function and operator that a query may use. */
public final class FunctionTable {
    /** An operation that the engine calls back into Java for. */
    public record Export(Operation operation, List<SqlType> parameters, SqlType result) {}

    private static final FunctionTable ALL = new FunctionTable();

    static {
        CastFunctions.define(ALL);
        ArithmeticFunctions.define(ALL);
        NumericFunctions.define(ALL);
        TextFunctions.define(ALL);
        EncodingRules.define(ALL);
        CollatedFunctions.define(ALL);
        PatternFunctions.define(ALL);
        TimeOperators.define(ALL);
        TimeFieldFunctions.define(ALL);
        TimeFunctions.define(ALL);
        ArrayFunctions.define(ALL);
        JsonFunctions.define(ALL);
        JsonBuilders.define(ALL);
        JsonEditors.define(ALL);
        EnumFunctions.define(ALL);
        OpaqueFunctions.define(ALL);
        RangeFunctions.define(ALL);
        Composites.define(ALL);
        AggregateFunctions.define(ALL);
        FloatAggregates.define(ALL);
        StatisticalFunctions.define(ALL);
        WindowFunctions.define(ALL);
        SystemFunctions.define(ALL);
        CatalogNames.define(ALL);
        MissingForms.define(ALL);
    }

    private final Map<String, List<Overload>> overloads = new HashMap<>();
    private final Map<String, Operation> operations = new HashMap<>();
    private final Map<Operation, String> names = new HashMap<>();
    private final List<Export> exports = new ArrayList<>();
    private int engineNames;

    private FunctionTable() {}

    public static List<Overload> overloads(String name) {
        return ALL.overloads.getOrDefault(name, List.of());
    }

    public static Set<String> names() {
        return Set.copyOf(ALL.overloads.keySet());
    }

    public static Set<Operation> operations() {
        return Set.copyOf(ALL.names.keySet());
    }

    public static List<Export> exports() {
        return List.copyOf(ALL.exports);
    }

    /** The operation of a building block that has one overload, for a caller that knows more about its result. */
    public static Operation operation(String name) {
        return Objects.requireNonNull(ALL.operations.get(name), name);
    }

    /** The name that an operation is defined under here, or an empty one. */
    public static String nameOf(Operation operation) {
        return ALL.names.getOrDefault(operation, "");
    }

    Definition scalar(String signature) {
        return new Definition(this, Role.SCALAR, signature);
    }

    Definition aggregate(String signature) {
        return new Definition(this, Role.AGGREGATE, signature);
    }

    Definition orderedSet(String signature) {
        return new Definition(this, Role.ORDERED_SET, signature);
    }

    Definition window(String signature) {
        return new Definition(this, Role.WINDOW, signature);
    }

    void add(String name, Overload overload) {
        overloads.computeIfAbsent(name, _ -> new ArrayList<>()).add(overload);
    }

    void remember(String name, Operation operation) {
        operations.put(name, operation);
        names.put(operation, name);
    }

    void export(Operation operation, List<SqlType> parameters, SqlType result) {
        exports.add(new Export(operation, parameters, result));
    }

    String engineName(String name) {
        return "pg" + engineNames++ + "_" + name.replaceAll("\\W", "");
    }
}
