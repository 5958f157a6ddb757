package io.tidewater.dialect.duckdb;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.tidewater.dialect.function.CollatedFunctions;
import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.function.OperationNames;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Operation.Trait;
import io.tidewater.dialect.plan.PrimitiveBody;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.table.schema.ColumnType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Nested calls that DuckDB hands to Java at once, to be computed on vectors. The values between them never take DuckDB's form,
 * which for a numeric may be text. The first argument spells the tree, so any process can run the SQL. The others are its leaves.
 *
 * @param leaves a slot for one that differs by row, and a parameter for one that does not
 */
public record CallTree(Expr root, List<Expr> leaves) {
    /** How the names of DuckDB's functions begin. There is one for each of {@link #results}. */
    public static final String PREFIX = "pg_tree_";

    /** Its result is the {@linkplain NumericSums#PARTS parts} of the tree's numeric. A part that is zero may be null. */
    public static final String SUM_PARTS = PREFIX + "sum_parts";

    static final Operation IN_PARTS = Operation.of("sum_parts", null);

    /** Only for a leaf that is the same in all rows. It crosses as its {@linkplain Carriers carrier}. */
    private static final SqlType TEXTS = SqlType.TEXT.array();

    private static final int MAX_CALLS = 32;
    private static final String VARYING = "row";
    private static final String UNIFORM = "all";
    private static final Set<Operation> CASTS = Set.of(Core.CONVERT, Core.WIDEN, Core.RELABEL);

    /** The types in which DuckDB takes results. */
    public static List<SqlType> results() {
        return Stream.concat(
                        Stream.of(SqlType.BOOL, SqlType.INT8, SqlType.FLOAT8, SqlType.TEXT, SqlType.TIMESTAMP),
                        IntStream.rangeClosed(0, ColumnType.MAX_LONG_DIGITS)
                                .mapToObj(scale -> SqlType.numeric(ColumnType.MAX_LONG_DIGITS, scale)))
                .toList();
    }

    public static String functionFor(SqlType result) {
        return PREFIX
                + Ascii.toLowerCase(
                        result.isFixed() && result.precision() <= ColumnType.MAX_LONG_DIGITS
                                ? "decimal" + result.scale()
                                : Carriers.of(result).name());
    }

    public static CallTree parse(String spelling) {
        List<Expr> leaves = new ArrayList<>();
        Expr root = parse(Splitter.on(' ').split(spelling).iterator(), leaves);
        return new CallTree(root, List.copyOf(leaves));
    }

    /** A word has a name, a leaf's number or a call's count of arguments, and a type. Arguments follow their call. */
    private static Expr parse(Iterator<String> words, List<Expr> leaves) {
        List<String> word = Splitter.on(':').splitToList(words.next());
        String name = word.getFirst();
        int number = Integer.parseInt(word.get(1));
        SqlType type = word.size() > 3
                ? SqlType.numeric(Integer.parseInt(word.get(2)), Integer.parseInt(word.get(3)))
                : word.get(2).equals(Kind.ARRAY.name()) ? TEXTS : SqlType.of(Kind.valueOf(word.get(2)));
        if (name.equals(VARYING) || name.equals(UNIFORM)) {
            if (number == leaves.size()) {
                leaves.add(name.equals(VARYING) ? new Slot(type) : new Expr.Parameter(number, type));
            }
            return leaves.get(number);
        }
        List<Expr> arguments = new ArrayList<>();
        while (arguments.size() < number) {
            arguments.add(parse(words, leaves));
        }
        return Call.of(OperationNames.named(name), type, arguments);
    }

    /**
     * The SQL for the tree that begins with this call, if one does.
     *
     * @param mayJoin whether DuckDB could join by a comparison
     */
    static Optional<String> write(Call call, Predicate<Call> mayJoin, Function<Expr, String> leafWriter) {
        if (call.isCallOf(IN_PARTS)) {
            return Optional.of(SUM_PARTS + new Spelling(call.argument(0)).arguments(leafWriter));
        }
        return (isRoot(call) || (comparesKeys(call) && !mayJoin.test(call)))
                ? Optional.of(Carriers.unload(
                        functionFor(call.type()) + new Spelling(call).arguments(leafWriter), call.type()))
                : Optional.empty();
    }

    /** Java compares numerics and collated texts without making their keys. */
    private static boolean comparesKeys(Call call) {
        return Comparison.of(call).isPresent()
                && (call.children().stream().anyMatch(side -> side.isCallOf(FunctionTable.operation("#numeric_key")))
                        || CollatedFunctions.withoutKeys(call).isPresent());
    }

    private static boolean isRoot(Call call) {
        if (isLink(call)) {
            return !call.type().engineName().equals(call.argument(0).type().engineName())
                    && call.argument(0) instanceof Call inner
                    && isOpen(inner)
                    && isRoot(inner);
        }
        return call.operation().has(Trait.EXPORTED)
                && ExpressionWriter.goesToJava(call)
                && call.operation().body() instanceof PrimitiveBody
                && canCross(call.type())
                && !call.type().is(Kind.DATE)
                && call.children().stream()
                        .allMatch(argument -> canCross(argument.type())
                                || (argument.isKnownEarly() && argument.type().equals(TEXTS)));
    }

    /** A cast that DuckDB could make too, but that costs Java next to nothing. */
    private static boolean isLink(Call call) {
        if (!CASTS.contains(call.operation())) {
            return FunctionTable.nameOf(call.operation()).equals("#print")
                    && call.argument(0).type().isFree();
        }
        List<SqlType> both = List.of(call.argument(0).type(), call.type());
        return call.isCallOf(Core.RELABEL)
                ? both.stream().allMatch(CallTree::isText)
                : both.stream()
                        .allMatch(type -> type.is(Kind.NUMERIC) || type.kind().isInteger());
    }

    private static boolean isOpen(Call call) {
        return !call.isKnownEarly() && !call.isAlwaysNull();
    }

    private static boolean canCross(SqlType type) {
        return type.kind().isNumber()
                || type.kind().isDateTime()
                || type.is(Kind.BOOL)
                || type.is(Kind.TIME)
                || isText(type);
    }

    private static boolean isText(SqlType type) {
        return !type.is(Kind.NUMERIC) && type.engineName().equals("VARCHAR");
    }

    private static final class Spelling {
        private final List<String> words = new ArrayList<>();
        private final List<Expr> leaves = new ArrayList<>();
        private int calls;

        Spelling(Expr root) {
            add(root);
        }

        private void add(Expr part) {
            if (part instanceof Call call
                    && calls < MAX_CALLS
                    && (words.isEmpty() || isOpen(call))
                    && (isLink(call) || isRoot(call) || comparesKeys(call))) {
                calls++;
                addWord(call.operation().name(), call.children().size(), call.type());
                call.children().forEach(this::add);
                return;
            }
            if (!leaves.contains(part) || !(part instanceof Slot)) {
                leaves.add(part);
            }
            addWord(part.isKnownEarly() ? UNIFORM : VARYING, leaves.lastIndexOf(part), part.type());
        }

        private void addWord(String name, int number, SqlType type) {
            String spelled = type.isFixed()
                    ? type.precision() + ":" + type.scale()
                    : (isText(type) ? Kind.TEXT : type.kind()).name();
            words.add(name + ":" + number + ":" + spelled);
        }

        String arguments(Function<Expr, String> leafWriter) {
            return leaves.stream()
                    .map(leaf -> leaf.type().equals(TEXTS)
                            ? Carriers.load(leafWriter.apply(leaf), TEXTS)
                            : Carriers.cast(leafWriter.apply(leaf), leaf.type().engineName()))
                    .collect(Collectors.joining(", ", "('" + String.join(" ", words) + "', ", ")"));
        }
    }
}
