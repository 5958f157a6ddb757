package io.tidewater.dialect.duckdb;

import io.tidewater.dialect.JavaFunction;
import io.tidewater.dialect.JavaFunction.Carrier;
import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.function.TimeFunctions;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.pgsql.PgException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a DuckDB instance needs in order to run translations. */
public final class DuckDbSetup {
    private DuckDbSetup() {}

    /** Statements to run once on the instance, after its {@link #functions} are registered. */
    public static List<String> setUp() {
        Stream<String> semantics = Stream.of(
                "SET GLOBAL scalar_subquery_error_on_multiple_rows = true",
                "SET GLOBAL ieee_floating_point_ops = true",
                // No input is so large, which rules out the join on two inequalities. It crashes and miscounts.
                "SET GLOBAL merge_join_threshold = 18446744073709551615");
        return Stream.concat(semantics, Optimizers.disableOthers().stream()).toList();
    }

    public static List<JavaFunction> functions() {
        Stream<JavaFunction> exported = FunctionTable.exports().stream()
                .map(export -> new JavaFunction(
                        export.operation().name(),
                        export.parameters().stream().map(Carriers::of).toList(),
                        Carriers.of(export.result()),
                        (index, carried) ->
                                Carriers.read(carried, export.parameters().get(index)),
                        values -> call(export, values)));
        return Stream.concat(exported, Stream.of(clock())).toList();
    }

    private static JavaFunction clock() {
        return new JavaFunction(
                TimeFunctions.CLOCK_FUNCTION,
                List.of(Carrier.DOUBLE),
                Carrier.BIGINT,
                (_, carried) -> carried,
                _ -> TimeFunctions.clock());
    }

    /** The error that PostgreSQL would have raised in place of the engine's. */
    public static PgException error(String message) {
        return EngineErrors.translate(message);
    }

    /** What a function throws so that {@link #error} gives back this error. */
    public static RuntimeException carry(PgException error) {
        return new IllegalArgumentException(EngineErrors.carry(error), error);
    }

    private static @Nullable Object call(FunctionTable.Export export, Object[] values) {
        return carrying(() -> {
            var arguments = new Operation.Arguments(values.length, i -> values[i]);
            Object result = Evaluator.run(export.operation(), arguments, export.result());
            return result == null ? null : Carriers.write(result, export.result());
        });
    }

    private static @Nullable Object carrying(Supplier<@Nullable Object> body) {
        try {
            return body.get();
        } catch (PgException e) {
            throw carry(e);
        }
    }
}
