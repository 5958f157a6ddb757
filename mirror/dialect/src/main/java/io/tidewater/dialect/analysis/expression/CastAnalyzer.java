package io.tidewater.dialect.analysis.expression;

import io.tidewater.dialect.function.ArrayFunctions;
import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.function.Rivals;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import java.util.List;
import java.util.Map;

/** Analyzes casts, with the modifiers of their types. */
public final class CastAnalyzer {
    /** How PostgreSQL prints a whole number of each field, as it does in a view. */
    private static final Map<String, String> PRINTED_FIELDS = Map.of(
            "year", "\\d+ years?",
            "month", "(\\d+ years?( -?\\d+ mons?)?|\\d+ mons?)",
            "day", "\\d+ days?",
            "hour", "\\d+:00:00",
            "minute", "\\d+:\\d\\d:00",
            "second", "\\d+:\\d\\d:\\d\\d");

    private final ExpressionAnalyzer expressions;
    private final Functions functions;

    public CastAnalyzer(ExpressionAnalyzer expressions) {
        this.expressions = expressions;
        this.functions = expressions.functions;
    }

    /** The {@code atttypmod} that a result column gets from the cast. */
    public static int modifier(TypeName name) {
        return name.modifiers().isEmpty() ? -1 : name.resolve().typmod();
    }

    Expr analyze(Node.Cast cast) {
        return new DomainCasts(expressions).analyze(cast).orElseGet(() -> toOtherType(cast));
    }

    private Expr toOtherType(Node.Cast cast) {
        TypeName name = cast.type();
        if (name.name().equals("unknown") && !name.array() && cast.value() instanceof Node.Text literal) {
            return expressions.analyze(literal);
        } else if (!name.fields().isEmpty()) {
            return intervalOfField(cast);
        }
        if (cast.value() instanceof Node.Cast(Node text, TypeName bits)
                && bits.name().equals("bit")
                && bits.modifiers().size() == 1
                && !name.array()
                && List.of("int4", "int8").contains(name.name())) {
            // The usual way to make a number of a hash: ('x' || md5(…))::bit(32)::int.
            return functions.call(
                    "#bits_to_" + name.name(),
                    expressions.analyze(text),
                    Expr.integer(bits.modifiers().getFirst()));
        }
        SqlType type = SqlTypes.find(name)
                .filter(found -> !found.is(Kind.UNKNOWN))
                .or(() -> expressions.analysis.userType(
                        name,
                        expressions.scope.arguments() == null
                                || expressions.scope.names().tables().isEmpty()))
                .orElseThrow(name::unsupported);
        if (!name.array()) {
            return modified(cast(cast.value(), type), name);
        }
        Expr array = cast.value() instanceof Node.ArrayOf(List<Node> elements)
                ? expressions.array(
                        type,
                        elements.stream().map(element -> operand(element, type)).toList())
                : cast(cast.value(), type.array());
        return name.modifiers().isEmpty()
                ? array
                : ArrayFunctions.startingAs(
                        array,
                        Expr.Each.of(array, element -> Casts.toExactly(functions, modified(element, name), type)));
    }

    private Expr cast(Node value, SqlType type) {
        return Casts.explicit(functions, operand(value, type), type);
    }

    private Expr operand(Node node, SqlType target) {
        Expr value = expressions.analyze(node);
        if (expressions.followsPath()) {
            Rivals.checkCast(functions, value.type(), target);
        }
        return value;
    }

    /** The value as a column with this {@code atttypmod} takes it, which cuts off nothing but spaces. */
    public Expr assigned(Expr value, int modifier) {
        SqlType own = value.type();
        DataType type = PgType.byOid(own.oid())
                .filter(_ -> !own.is(Kind.ARRAY) && !own.is(Kind.INTERVAL))
                .map(base -> new DataType(base, modifier))
                .orElseThrow(() -> PgException.unsupported("assigning to " + SqlTypes.format(own.plain(), modifier)));
        return modified(
                own.kind().isString()
                        ? Casts.explicit(
                                functions, functions.call("#within_length", value, Expr.integer(type.length())), own)
                        : value,
                type);
    }

    private Expr modified(Expr value, TypeName name) {
        return name.modifiers().isEmpty() ? value : modified(value, name.resolve());
    }

    private Expr modified(Expr value, DataType type) {
        Kind kind = value.type().kind();
        return switch (kind) {
            case NUMERIC ->
                type.precision() <= SqlType.MAX_FIXED_DIGITS && type.scale() >= 0 && type.scale() <= type.precision()
                        ? Casts.explicit(functions, value, SqlType.numeric(type.precision(), type.scale()))
                        : functions.call("#fit", value, Expr.integer(type.precision()), Expr.integer(type.scale()));
            case VARCHAR, BPCHAR -> Casts.explicit(functions, value, SqlType.sized(kind, type.length()));
            default -> functions.call("#round_time", value, Expr.integer(type.typmod()));
        };
    }

    /** As in {@code INTERVAL '3' DAY}. */
    private Expr intervalOfField(Node.Cast cast) {
        List<String> fields = cast.type().fields();
        if (fields.size() == 1 && cast.value() instanceof Node.Text(String amount) && amount != null) {
            boolean bare = amount.matches("\\s*[+-]?\\d+\\s*");
            if (bare || amount.matches("00:00:00|-?" + PRINTED_FIELDS.get(fields.getFirst()))) {
                String text = bare ? amount + " " + fields.getFirst() : amount;
                return Casts.explicit(functions, new Expr.Constant(text, SqlType.UNKNOWN), SqlType.INTERVAL);
            }
        }
        throw PgException.unsupported("an interval with fields, other than a whole number of one field,");
    }
}
