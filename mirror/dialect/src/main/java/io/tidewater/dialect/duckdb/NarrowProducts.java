package io.tidewater.dialect.duckdb;

import static io.tidewater.table.schema.ColumnType.MAX_LONG_DIGITS;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.AggregateFunction;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import io.tidewater.dialect.plan.PrimitiveBody.NumericOperator;
import io.tidewater.dialect.shape.Harmless;
import io.tidewater.dialect.type.SqlType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The pass for products whose types need 128 bits, though their values seldom do. A row whose factors lie within limits is computed in
 * 64 bits, and any other as before. So the SQL holds whatever rows come later.
 */
final class NarrowProducts extends PlanMapper {
    /** Of unscaled digits. It leaves one of the 18 for rounding, and for the error of computing limits in doubles. */
    private static final double ROOM = 1e17;

    private static final int MAX_SIZE = 60;

    /** With a limit below this, too few rows would gain. */
    private static final int LEAST_LIMIT = 10;

    /** The share of the digits that {@code 1 - rate} gets, beside 1 for a plain column. */
    private static final double SHARE_OF_RATE = 0.4;

    private static final Operation WITHIN = Operation.sql("within", "($0 BETWEEN (- $1) AND $1)");
    private static final Operation WIDENED = Operation.sql("widened", "CAST($0 AS $T)");
    private static final Operation TO_LONG = Operation.sql("to_long", "CAST($0 AS $T)");
    private static final Operation TOGETHER = Operation.sql("together", "CAST(COALESCE($0 + $1, $0, $1) AS $T)");
    private static final Map<Operation.Body, Operation> NARROW = Map.of(
            NumericOperator.ADD, Operation.sql("narrow_add", "($0 + $1)"),
            NumericOperator.SUBTRACT, Operation.sql("narrow_subtract", "($0 - $1)"),
            NumericOperator.MULTIPLY, Operation.sql("narrow_multiply", "($0 * $1)"));

    private NarrowProducts() {}

    static Plan.Select apply(Plan.Select plan) {
        return new NarrowProducts().rewrite(plan);
    }

    /** A sum of such a product as two, so that the usual rows are never widened. */
    static Optional<Expr> sumInParts(Aggregate sum) {
        Expr term = sum.arguments().getFirst();
        if (sum.clauses().distinct()
                || sum.clauses().window() != null
                || !sum.clauses().filter().isRepeatable()
                || !term.isCallOf(Core.CASE)
                || !term.children().get(1).isCallOf(WIDENED)) {
            return Optional.empty();
        }
        Expr fits = term.children().getFirst();
        Expr narrow = term.children().get(1).children().getFirst();
        return Optional.of(Call.of(
                TOGETHER,
                sum.type(),
                Stream.of(
                                Core.when(fits, narrow, Expr.nothing(narrow.type())),
                                Core.when(
                                        fits,
                                        Expr.nothing(term.type()),
                                        term.children().getLast()))
                        .map(part -> (Expr) sum.calling(AggregateFunction.SUM, List.of(part)))
                        .toList()));
    }

    @Override
    protected Plan replace(Plan step) {
        return within(step);
    }

    @Override
    protected Expr one(Expr value) {
        if (value.isKnownEarly()) {
            return value;
        } else if (value instanceof Expr.Subquery) {
            return super.one(value);
        }
        boolean rounded = value instanceof Call call && call.operation().hasBody() && Detours.dropsDecimals(call);
        Expr wide = rounded ? value.children().getFirst() : value;
        if (isWide(wide)
                && Call.size(wide) <= MAX_SIZE
                && wide.isRepeatable()
                && !Core.returnsSet(wide)
                && !wide.contains(Aggregate.class::isInstance)) {
            var narrowing = new Narrowing(wide.contains(part -> part.isCallOf(Core.CASE)));
            Expr narrow = narrowing.of(wide, ROOM).value;
            if (narrowing.isPossible && narrowing.hasWideProduct) {
                return Core.when(
                        Core.and(List.copyOf(narrowing.limits)),
                        rounded ? value.map(_ -> narrow) : Call.of(WIDENED, wide.type(), narrow),
                        value);
            }
        }
        return value.map(this::one);
    }

    private static boolean isWide(Expr value) {
        return value.type().isFixed()
                && value.type().precision() > MAX_LONG_DIGITS
                && value.type().scale() < MAX_LONG_DIGITS;
    }

    /** @param most what its unscaled digits cannot exceed, and at least one */
    private record Bounded(Expr value, double most) {}

    private static final class Narrowing {
        private final boolean hasBranches;
        final Set<Expr> limits = new LinkedHashSet<>();
        boolean isPossible = true;
        boolean hasWideProduct;

        Narrowing(boolean hasBranches) {
            this.hasBranches = hasBranches;
        }

        /** The same value in 64 bits, under limits that keep its unscaled digits within the room. */
        Bounded of(Expr value, double room) {
            SqlType type = SqlType.numeric(MAX_LONG_DIGITS, value.type().scale());
            if (isCast(value)) {
                Expr inner = value.children().getFirst();
                double unit = Math.pow(10, (double) type.scale() - inner.type().scale());
                Bounded narrow =
                        of(inner, (value.isCallOf(Core.WIDEN) ? room : Math.min(room, most(value.type()) / 2)) / unit);
                return new Bounded(unit == 1 ? narrow.value : Call.of(TO_LONG, type, narrow.value), narrow.most * unit);
            } else if (value.isCallOf(Core.CASE)) {
                return choice(value.children(), type, room);
            }
            if (!(value instanceof Call call && isArithmetic(call))) {
                return leaf(value, type, room);
            }
            Operation operation =
                    Objects.requireNonNull(NARROW.get(call.operation().body()));
            if (call.operation().body() != NumericOperator.MULTIPLY) {
                Bounded left = of(call.argument(0), room / 2);
                Bounded right = of(call.argument(1), room / 2);
                return new Bounded(Call.of(operation, type, left.value, right.value), left.most + right.most);
            }
            hasWideProduct |= isWide(call);
            List<Expr> factors = call.children().stream()
                    .sorted(Comparator.comparingDouble(Narrowing::share))
                    .toList();
            double share = share(factors.getFirst());
            Bounded lesser = of(factors.getFirst(), share == 0 ? room : Math.pow(room, share / share(call)));
            Bounded greater = of(factors.getLast(), room / lesser.most);
            return new Bounded(Call.of(operation, type, lesser.value, greater.value), lesser.most * greater.most);
        }

        private Bounded choice(List<Expr> arguments, SqlType type, double room) {
            List<Expr> narrow = new ArrayList<>(arguments);
            for (int i = 0; i < narrow.size(); i++) {
                if (i % 2 == 1 || i == narrow.size() - 1) {
                    narrow.set(i, of(arguments.get(i), room).value);
                }
            }
            return new Bounded(Call.of(Core.CASE, type, narrow), room);
        }

        private Bounded leaf(Expr value, SqlType type, double room) {
            SqlType own = value.type();
            if (value instanceof Expr.Constant) {
                double most = value.constant() instanceof BigDecimal number
                        ? Math.max(1, number.abs().movePointRight(own.scale()).doubleValue())
                        : 1;
                isPossible &= most <= room;
                return new Bounded(new Expr.Constant(value.constant(), type), most);
            }
            // Its limit is tested ahead of any branch.
            isPossible &= Harmless.cannotFail(value) || (value.isKnownEarly() && !hasBranches);
            if (most(own) > room) {
                isPossible &= room >= LEAST_LIMIT * Math.pow(10, own.scale());
                Object limit = own.isFixed() ? BigDecimal.valueOf((long) room, own.scale()) : (Object) (long) room;
                limits.add(Call.of(WITHIN, SqlType.BOOL, value, new Expr.Constant(limit, own)));
            }
            boolean isLong = own.precision() > 9 && own.precision() <= MAX_LONG_DIGITS;
            return new Bounded(isLong ? value : Call.of(TO_LONG, type, value), Math.min(room, most(own)));
        }

        private static double most(SqlType type) {
            return switch (type.kind()) {
                case INT2 -> 0x1p15;
                case INT4 -> 0x1p31;
                case INT8 -> 0x1p63;
                default -> Math.pow(10, type.precision());
            };
        }

        private static double share(Expr value) {
            if (isCast(value)) {
                return share(value.children().getFirst());
            }
            if (!(value instanceof Call call && isArithmetic(call))) {
                return value instanceof Expr.Constant ? 0 : value.isKnownEarly() ? SHARE_OF_RATE : 1;
            }
            double left = share(call.argument(0));
            double right = share(call.argument(1));
            return call.operation().body() == NumericOperator.MULTIPLY
                    ? left + right
                    : Math.max(left, right) * (left * right == 0 ? SHARE_OF_RATE : 1);
        }

        /** From an integer or a decimal, and to no fewer decimals. */
        private static boolean isCast(Expr value) {
            if (value.isKnownEarly() || !(value.isCallOf(Core.WIDEN) || value.isCallOf(Core.CONVERT))) {
                return false;
            }
            SqlType from = value.children().getFirst().type();
            return value.type().isFixed()
                    && (from.isFixed() || from.kind().isInteger())
                    && from.scale() <= value.type().scale();
        }

        private static boolean isArithmetic(Call call) {
            return !call.isKnownEarly()
                    && call.type().isFixed()
                    && call.operation().hasBody()
                    && NARROW.containsKey(call.operation().body());
        }
    }
}
