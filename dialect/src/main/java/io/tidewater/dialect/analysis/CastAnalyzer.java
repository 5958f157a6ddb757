package io.tidewater.dialect.analysis;

import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.pgwire.DataType;
import io.tidewater.pgwire.PgException;
import io.tidewater.pgwire.SqlState;
import java.util.List;
import java.util.Optional;

/** Analyzes casts, with the modifiers of their types. */
final class CastAnalyzer {
    private static final int MAX_NUMERIC_DIGITS = 1000;
    private static final int MAX_LENGTH = 10_485_760;

    private final ExpressionAnalyzer expressions;
    private final Functions functions;

    CastAnalyzer(ExpressionAnalyzer expressions) {
        this.expressions = expressions;
        this.functions = expressions.functions;
    }

    /** The {@code atttypmod} that a result column gets from the cast. */
    static int modifier(Node.TypeName name) {
        List<Integer> modifiers = name.modifiers();
        return modifiers.isEmpty()
                ? -1
                : switch (name.name()) {
                    case "numeric" ->
                        DataType.numeric(modifiers.getFirst(), scale(modifiers)).typmod();
                    case "varchar", "bpchar" ->
                        DataType.varchar(modifiers.getFirst()).typmod();
                    default -> modifiers.getFirst();
                };
    }

    Expr analyze(Node.Cast cast) {
        Node.TypeName name = cast.type();
        if (name.name().equals("regproc")) {
            // The catalogs hold functions by their names.
            return functions.inline("\"#name_part\"($1::text, 1)", List.of(expressions.analyze(cast.value())));
        } else if (!name.fields().isEmpty()) {
            return intervalOfField(cast);
        }
        Optional<SqlType> known = SqlTypes.find(name.name()).filter(type -> !type.is(Kind.UNKNOWN));
        SqlType type = known.or(() -> expressions.analysis.enumType(name.name()))
                .orElseThrow(() -> PgException.unsupported("type \"" + name.name() + "\""));
        if (!name.array()) {
            return modified(Casts.explicit(functions, expressions.analyze(cast.value()), type), name);
        }
        Expr array = cast.value() instanceof Node.ArrayOf(List<Node> elements)
                ? expressions.array(type, expressions.all(elements))
                : Casts.explicit(functions, expressions.analyze(cast.value()), type.array());
        return name.modifiers().isEmpty()
                ? array
                : Expr.Each.of(array, element -> Casts.toExactly(functions, modified(element, name), type));
    }

    private Expr modified(Expr value, Node.TypeName name) {
        List<Integer> modifiers = name.modifiers();
        if (modifiers.isEmpty()) {
            return value;
        }
        Kind kind = value.type().kind();
        int size = modifiers.getFirst();
        return switch (kind) {
            case NUMERIC -> {
                int scale = within(scale(modifiers), -MAX_NUMERIC_DIGITS, MAX_NUMERIC_DIGITS);
                boolean fixed =
                        within(size, 1, MAX_NUMERIC_DIGITS) <= SqlType.MAX_FIXED_DIGITS && scale >= 0 && scale <= size;
                yield fixed
                        ? Casts.explicit(functions, value, SqlType.numeric(size, scale))
                        : functions.call("#fit", value, Expr.integer(size), Expr.integer(scale));
            }
            case VARCHAR, BPCHAR -> Casts.explicit(functions, value, SqlType.sized(kind, within(size, 1, MAX_LENGTH)));
            case TIME, TIMESTAMP, TIMESTAMPTZ ->
                functions.call("#round_time", value, Expr.integer(within(size, 0, Integer.MAX_VALUE)));
            default -> throw PgException.unsupported("a modifier for type " + value.type());
        };
    }

    /** As in {@code INTERVAL '3' DAY}. */
    private Expr intervalOfField(Node.Cast cast) {
        List<String> fields = cast.type().fields();
        if (fields.size() == 1
                && cast.value() instanceof Node.Text(String amount)
                && amount != null
                && amount.matches("\\s*[+-]?\\d+\\s*")) {
            return Casts.explicit(
                    functions, new Expr.Constant(amount + " " + fields.getFirst(), SqlType.UNKNOWN), SqlType.INTERVAL);
        }
        throw PgException.unsupported("an interval with fields, other than a whole number of one field,");
    }

    private static int scale(List<Integer> modifiers) {
        return modifiers.size() > 1 ? modifiers.get(1) : 0;
    }

    private static int within(int modifier, int min, int max) {
        if (modifier < min || modifier > max) {
            throw new PgException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "type modifier %d must be between %d and %d".formatted(modifier, min, max));
        }
        return modifier;
    }
}
