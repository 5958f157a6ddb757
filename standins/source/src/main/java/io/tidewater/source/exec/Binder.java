package io.tidewater.source.exec;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Codecs;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgwire.server.Result;
import io.tidewater.source.sql.Expression;
import io.tidewater.source.sql.Expression.ColumnName;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.PgTypes;
import io.tidewater.table.schema.Value;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves the names and types in a statement's expressions by PostgreSQL's rules, and infers its parameters' types. */
final class Binder {
    /** Which rows an expression may name. */
    enum Scope {
        NO_ROW,
        ROW,
        ROW_AND_EXCLUDED
    }

    private final List<Column> columns;
    private final String alias;
    private final List<PgType> parameterTypes;
    private final List<Operand> constants = new ArrayList<>();

    /** @param parameterTypes is extended, and its unknown types are filled in, as parameters are met */
    Binder(List<Column> columns, String alias, List<PgType> parameterTypes) {
        this.columns = columns;
        this.alias = alias;
        this.parameterTypes = parameterTypes;
    }

    /** Notes a value that is worked out only for a row, in case it needs none. */
    void usedForEachRow(Expression expression, Operand operand) {
        if (!expression.namesColumn()) {
            constants.add(operand);
        }
    }

    /** PostgreSQL works out every constant before it reads a row, so a bad one fails a statement that would never use it. */
    StatementPlan checkingConstants(StatementPlan plan) {
        List<Operand> checked = List.copyOf(constants);
        return checked.isEmpty()
                ? plan
                : new StatementPlan() {
                    @Override
                    public Result run(Execution run) {
                        checked.forEach(constant -> constant.value(run));
                        return plan.run(run);
                    }

                    @Override
                    public List<Field> fields() {
                        return plan.fields();
                    }
                };
    }

    Column column(int position) {
        return columns.get(position);
    }

    int position(String name) {
        for (int i = 0; i < columns.size(); i++) {
            if (columns.get(i).name().equals(name)) {
                return i;
            }
        }
        throw new PgException(SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" does not exist");
    }

    int position(ColumnName name) {
        if (name.qualifier() != null && !name.qualifier().equals(alias)) {
            throw new PgException(
                    SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + name.qualifier() + "\"");
        }
        return position(name.name());
    }

    /** The positions of the named columns, or of all if none is named. */
    int[] positions(List<String> names) {
        if (names.stream().distinct().count() < names.size()) {
            throw new PgException(SqlState.DUPLICATE_COLUMN, "a column is specified more than once");
        }
        return (names.isEmpty() ? columns.stream().map(Column::name) : names.stream())
                .mapToInt(this::position)
                .toArray();
    }

    /** A value to be stored in a column. */
    Operand assigned(Expression expression, Column column, Scope scope) {
        DataType type = PgTypes.of(column.type());
        if (expression instanceof Expression.Default) {
            Value initial = column.initialDefault().orElse(null);
            return new Operand(type, _ -> initial);
        }
        Operand operand = bind(expression, type.base(), scope);
        if (!Codecs.isAssignable(operand.type().base(), type.base())) {
            throw new PgException(
                            SqlState.DATATYPE_MISMATCH,
                            "column \"%s\" is of type %s but expression is of type %s"
                                    .formatted(
                                            column.name(),
                                            type.base().sqlName(),
                                            operand.type().base().sqlName()))
                    .withHint("You will need to rewrite or cast the expression.");
        }
        return convert(expression, operand, type);
    }

    /** @param hint the type that a quoted literal or an untyped parameter takes */
    Operand bind(Expression expression, PgType hint, Scope scope) {
        return switch (expression) {
            case Expression.Literal(String text, PgType type) -> {
                PgType settled = type == PgType.UNKNOWN ? hint : type;
                yield literal(text, settled, DataType.of(settled));
            }
            case Expression.Parameter(int index) -> parameter(index, DataType.of(settle(index, hint)));
            case ColumnName name -> columnValue(name, scope);
            case Expression.Cast cast -> cast(cast, scope);
            case Expression.Arithmetic arithmetic -> arithmetic(arithmetic, scope);
            case Expression.Negation(Expression operand) -> {
                requireTyped(operand, "- unknown");
                yield Arithmetic.negate(bind(operand, hint, scope));
            }
            case Expression.Now _ ->
                new Operand(
                        DataType.of(PgType.TIMESTAMPTZ),
                        run -> new Value.OfLong(ChronoUnit.MICROS.between(Instant.EPOCH, run.began)));
            case Expression.Default _, Expression.AllColumns _, Expression.CountAll _ ->
                throw PgException.unsupported("mixing count(*) with other columns");
        };
    }

    /** Literals and parameters are decoded straight into the type that is wanted. */
    private Operand convert(Expression expression, Operand operand, DataType type) {
        return switch (expression) {
            case Expression.Literal literal ->
                literal(literal.text(), operand.type().base(), type);
            case Expression.Parameter(int index) -> parameter(index, type);
            default -> operand.as(type);
        };
    }

    private Operand cast(Expression.Cast cast, Scope scope) {
        DataType type = cast.type();
        Operand operand = bind(cast.operand(), type.base(), scope);
        PgType from = operand.type().base();
        // An explicit cast to a short string would cut the value where an assignment fails.
        if (isCutShort(type.base())
                || (type.base().isString() && type.hasModifier())
                || !(from.isString() || Codecs.isAssignable(from, type.base()))) {
            throw PgException.unsupported("a cast from " + from.sqlName() + " to " + type);
        }
        return convert(cast.operand(), operand, type);
    }

    /** PostgreSQL keeps only the first bytes of such a value. */
    private static boolean isCutShort(PgType type) {
        return type.isArray() ? isCutShort(type.element()) : type == PgType.NAME || type == PgType.CHAR;
    }

    private Operand arithmetic(Expression.Arithmetic arithmetic, Scope scope) {
        boolean leftFirst = !isUntyped(arithmetic.left());
        Expression typed = leftFirst ? arithmetic.left() : arithmetic.right();
        Expression other = leftFirst ? arithmetic.right() : arithmetic.left();
        requireTyped(typed, "unknown " + arithmetic.operator().symbol() + " unknown");
        Operand first = bind(typed, PgType.TEXT, scope);
        Operand second = bind(other, first.type().base(), scope);
        if (arithmetic.namesColumn()) {
            usedForEachRow(typed, first);
            usedForEachRow(other, second);
        }
        return Arithmetic.of(arithmetic.operator(), leftFirst ? first : second, leftFirst ? second : first);
    }

    private Operand columnValue(ColumnName name, Scope scope) {
        if (scope == Scope.NO_ROW) {
            throw PgException.unsupported("column \"" + name.name() + "\" in place of a value");
        }
        boolean excluded = scope == Scope.ROW_AND_EXCLUDED && "excluded".equals(name.qualifier());
        int position = excluded ? position(name.name()) : position(name);
        if (scope == Scope.ROW_AND_EXCLUDED && name.qualifier() == null) {
            throw new PgException(SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name.name() + "\" is ambiguous");
        }
        DataType type = PgTypes.of(columns.get(position).type());
        return new Operand(type, excluded ? run -> run.excluded[position] : run -> run.row[position]);
    }

    private static Operand parameter(int index, DataType type) {
        Operand plain = new Operand(type, run -> run.read(run.parameters, index, type));
        if (type.base() != PgType.NUMERIC || type.hasModifier()) {
            return plain;
        }
        return new Operand(type, new Operand.DecimalEvaluator() {
            @Override
            public @Nullable Value value(Execution run) {
                return plain.value(run);
            }

            @Override
            public @Nullable BigDecimal decimal(Execution run) {
                return run.decimalParameters.computeIfAbsent(index, _ -> plain.decimal(run));
            }
        });
    }

    /** Read on each use, since the session's time zone may change what it means. */
    private static Operand literal(@Nullable String text, PgType from, DataType type) {
        return new Operand(type, run -> {
            if (text == null) {
                return null;
            }
            Codecs.cast(text, from, type, run.zone, run.datum);
            return run.decoded(type);
        });
    }

    private PgType settle(int index, PgType hint) {
        while (parameterTypes.size() <= index) {
            parameterTypes.add(PgType.UNKNOWN);
        }
        if (parameterTypes.get(index) == PgType.UNKNOWN) {
            parameterTypes.set(index, hint);
        }
        if (isCutShort(parameterTypes.get(index))) {
            throw PgException.unsupported(
                    "a parameter of type " + parameterTypes.get(index).sqlName());
        }
        return parameterTypes.get(index);
    }

    private boolean isUntyped(Expression expression) {
        return switch (expression) {
            case Expression.Literal literal -> literal.type() == PgType.UNKNOWN;
            case Expression.Parameter(int index) -> settle(index, PgType.UNKNOWN) == PgType.UNKNOWN;
            default -> false;
        };
    }

    private void requireTyped(Expression expression, String signature) {
        if (isUntyped(expression)) {
            throw new PgException(SqlState.AMBIGUOUS_FUNCTION, "operator is not unique: " + signature);
        }
    }
}
