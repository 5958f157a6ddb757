package io.tidewater.engine.lane;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.base.Work;
import io.tidewater.dialect.duckdb.CallTree;
import io.tidewater.dialect.duckdb.Carriers;
import io.tidewater.dialect.duckdb.DuckDbSetup;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.NumericSums;
import io.tidewater.engine.Failures;
import io.tidewater.engine.duckdb.DuckChunk;
import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.engine.duckdb.DuckVector;
import io.tidewater.engine.duckdb.ScalarFunction;
import io.tidewater.executor.expression.CompiledExpression;
import io.tidewater.executor.expression.Evaluation;
import io.tidewater.executor.expression.ExpressionCompiler;
import io.tidewater.executor.vector.ByteValues;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.NumericTexts;
import io.tidewater.executor.vector.RowBatch;
import io.tidewater.executor.vector.StoredColumns;
import io.tidewater.executor.vector.SumParts;
import io.tidewater.executor.vector.Vector;
import io.tidewater.pgsql.PgException;
import io.tidewater.scan.Batch;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes a {@link CallTree} over a chunk, as the Java executor would. */
final class TreeCalls {
    private static final LoadingCache<String, TreeCalls> COMPILED = Caffeine.newBuilder()
            .maximumSize(2000)
            .executor(Runnable::run)
            .build(spelling -> new TreeCalls(CallTree.parse(spelling)));

    private final List<Expr> leaves;
    private final CompiledExpression expression;

    private TreeCalls(CallTree tree) {
        leaves = tree.leaves();
        expression = new ExpressionCompiler().compile(tree.root(), leaves::indexOf);
    }

    static Stream<ScalarFunction> functions() {
        return Stream.concat(
                Stream.of(function(CallTree.SUM_PARTS, DuckType.struct(NumericSums.PARTS))),
                CallTree.results().stream()
                        .map(type -> function(
                                CallTree.functionFor(type),
                                type.isFixed()
                                        ? DuckType.decimal(type.precision(), type.scale())
                                        : DuckType.of(DuckType.Kind.valueOf(type.engineName())))));
    }

    private static ScalarFunction function(String name, DuckType result) {
        return new ScalarFunction(
                name, List.of(DuckType.of(DuckType.Kind.VARCHAR)), true, result, (arguments, results) -> {
                    try {
                        if (arguments.rows() > 0) {
                            COMPILED.get(new String(arguments.column(0).getBytes(0), UTF_8))
                                    .run(arguments, results);
                        }
                    } catch (PgException e) {
                        throw DuckDbSetup.carry(e);
                    } catch (StackOverflowError _) {
                        throw DuckDbSetup.carry(Failures.nestedTooDeeply());
                    }
                });
    }

    private void run(DuckChunk arguments, DuckVector results) {
        run(arguments, 0, arguments.rows(), results);
    }

    /** Strings are copied to the heap, so rows with long arguments or results go a few at a time. */
    private void run(DuckChunk arguments, int from, int to, DuckVector results) {
        long bytes = IntStream.range(0, leaves.size())
                .mapToLong(leaf -> arguments
                        .column(leaf + 1)
                        .stringBytes(from, leaves.get(leaf).isKnownEarly() ? from + 1 : to))
                .sum();
        if (to - from > 1) {
            Work.ifAffordable(() -> bytes > JavaCalls.LARGE_BYTES ? null : evaluate(arguments, from, to))
                    .ifPresentOrElse(values -> write(values, results, from), () -> {
                        run(arguments, from, (from + to) / 2, results);
                        run(arguments, (from + to) / 2, to, results);
                    });
        } else if (bytes > JavaCalls.LARGE_BYTES) {
            JavaCalls.runLarge(bytes, () -> write(evaluate(arguments, from, to), results, from));
        } else {
            write(evaluate(arguments, from, to), results, from);
        }
        Work.backTo(0);
    }

    /** Rows that repeat are computed once. */
    private Vector evaluate(DuckChunk arguments, int from, int to) {
        int size = to - from;
        var repeats = new RepeatedRows(
                size,
                IntStream.range(0, leaves.size())
                        .filter(leaf -> !leaves.get(leaf).isKnownEarly())
                        .mapToObj(leaf -> arguments.column(leaf + 1).from(from))
                        .toArray(DuckVector[]::new));
        int[] places = new int[size];
        int[] firstRows = new int[size];
        int count = 0;
        for (int row = 0; row < size; row++) {
            if (!repeats.areWorthFinding(row)) {
                return evaluate(arguments, size, column -> Vectors.read(column, from, to));
            }
            int earlier = repeats.earlierLike(row);
            firstRows[count] = from + row;
            places[row] = earlier < 0 ? count++ : places[earlier];
        }
        int[] distinct = Arrays.copyOf(firstRows, count);
        return evaluate(arguments, count, column -> Vectors.read(column, distinct))
                .take(places);
    }

    private Vector evaluate(DuckChunk arguments, int size, Function<DuckVector, ColumnVector> reader) {
        List<Vector> columns = new ArrayList<>();
        Map<Expr, @Nullable Object> uniform = new HashMap<>();
        for (Expr leaf : leaves) {
            DuckVector column = arguments.column(columns.size() + 1);
            if (leaf.isKnownEarly()) {
                boolean carried = leaf.type().is(Kind.ARRAY);
                columns.add(StoredColumns.read(Vectors.read(column, 0, 1), carried ? SqlType.TEXT : leaf.type()));
                Object value = columns.getLast().get(0);
                uniform.put(leaf, carried && value != null ? Carriers.read(value, leaf.type()) : value);
            } else {
                columns.add(StoredColumns.read(reader.apply(column), leaf.type()));
            }
        }
        return expression.evaluate(
                new RowBatch(size, columns), new Evaluation(Evaluator.OF_CONSTANTS.knowing(uniform)));
    }

    private static void write(Vector values, DuckVector results, int at) {
        int size = values.size();
        if (results.type().kind() == DuckType.Kind.STRUCT) {
            writeParts(values, results, at);
        } else if (results.type().isString()) {
            ByteValues texts = values instanceof ByteValues bytes ? bytes : NumericTexts.printed(values);
            var column = new BytesVector(texts.data(), texts.offsets(), texts.codes(), texts.nulls());
            StringCap.check(new Batch(size, List.of(column)));
            Vectors.write(column, 0, size, results, at);
        } else if (values instanceof LongValues longs
                && longs.scale() == results.type().scale()) {
            results.fillLongs(at, longs.values(), 0, size);
            results.setNulls(at, longs.nulls(), 0, size);
        } else {
            for (int row = 0; row < size; row++) {
                if (values.get(row) instanceof BigDecimal decimal) {
                    results.setLong(
                            at + row,
                            decimal.movePointRight(results.type().scale()).longValueExact());
                } else {
                    results.setNull(at + row);
                }
            }
        }
    }

    /** DuckDB's aggregates pass over nulls 64 at a time. */
    private static void writeParts(Vector numerics, DuckVector results, int at) {
        var parts = new SumParts(numerics);
        long[] all = Bits.allSet(numerics.size());
        for (int index = 0; index < NumericSums.PARTS; index++) {
            long[] part = parts.part(index);
            if (part != null) {
                results.field(index).fillLongs(at, part, 0, part.length);
            }
            results.field(index).setNulls(at, part == null ? all : numerics.nulls(), 0, numerics.size());
        }
    }
}
