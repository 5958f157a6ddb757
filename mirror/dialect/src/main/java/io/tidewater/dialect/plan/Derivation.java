package io.tidewater.dialect.plan;

import com.google.common.collect.Streams;
import io.tidewater.dialect.collation.Collations;
import io.tidewater.dialect.plan.PrimitiveBody.Same;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.List;

/**
 * Which collation an expression has, and how firmly, by the rules in PostgreSQL's chapter on collation support.
 *
 * @param collation its id in the source
 * @param fields for a record, which has no collation of its own
 */
public record Derivation(Strength strength, long collation, List<Derivation> fields) {
    private static final Derivation NONE = new Derivation(Strength.NONE, Collations.DEFAULT, List.of());

    /** The first argument, with the collation and the strength that the others give. */
    private static final Operation COLLATE =
            Operation.sql("collate", "$0").computedBy(new Same()).drifting(Drift.NONE);

    /** From the weakest. */
    public enum Strength {
        NONE,
        IMPLICIT,
        /** Two implicit collations met. That is an error only if something then needs one. */
        CONFLICT,
        EXPLICIT
    }

    public static Derivation implicit(long collation) {
        return new Derivation(Strength.IMPLICIT, collation, List.of());
    }

    public static Derivation explicit(long collation) {
        return new Derivation(Strength.EXPLICIT, collation, List.of());
    }

    /** Of a value that takes none from elsewhere. */
    public static Derivation of(SqlType type) {
        return type.isCollatable() ? implicit(type.defaultCollation()) : NONE;
    }

    public static Derivation of(Expr value) {
        SqlType type = value.type();
        if (!type.isCollatable() && !type.scalar().is(Kind.RECORD)) {
            return NONE;
        }
        Derivation found = switch (value) {
            case Slot slot -> slot.derivation();
            case Expr.Element element -> element.derivation();
            case Expr.Each each -> of(each.body());
            case Expr.Subquery subquery ->
                of(subquery.query().slots().getFirst()).asColumn();
            case Aggregate aggregate -> ofResult(type, aggregate.arguments());
            case Call call -> ofCall(call);
            default -> NONE;
        };
        return found.equals(NONE) ? of(type) : found;
    }

    /** Of values that are compared, or that one function takes. */
    public static Derivation of(List<Expr> values) {
        return values.stream().map(Derivation::of).reduce(NONE, Derivation::with);
    }

    public static boolean isMarked(Expr value) {
        return value.isCallOf(COLLATE);
    }

    /** The value with this collation in place of its own. */
    public Expr mark(Expr value) {
        return of(value).equals(this)
                ? value
                : Call.of(
                        COLLATE,
                        value.type(),
                        value,
                        new Expr.Constant(collation, SqlType.INT8),
                        Expr.text(strength.name()));
    }

    /** A function's result has the collation of all its arguments, also of those that it only compares. */
    public static Expr passOn(List<Expr> arguments, Expr result) {
        if (arguments.size() < 2 || !result.type().isCollatable()) {
            return result;
        }
        Derivation given = ofResult(result.type(), arguments);
        return given.collation == Collations.DEFAULT && given.strength != Strength.EXPLICIT
                ? result
                : given.mark(result);
    }

    /** As seen from outside the query that computes the value. */
    public Derivation asColumn() {
        return strength == Strength.EXPLICIT ? implicit(collation) : this;
    }

    private static Derivation ofCall(Call call) {
        if (isMarked(call)) {
            return new Derivation(
                    Strength.valueOf(String.valueOf(call.argument(2).constant())), number(call.argument(1)), List.of());
        } else if (call.isCallOf(Core.ROW)) {
            return new Derivation(
                    Strength.NONE,
                    Collations.DEFAULT,
                    call.children().stream().map(field -> of(field).asColumn()).toList());
        } else if (call.isCallOf(Core.FIELD)) {
            List<Derivation> fields = of(call.argument(0)).fields;
            return fields.isEmpty() ? NONE : fields.get((int) number(call.argument(1)));
        }
        return ofResult(call.type(), call.children());
    }

    private static Derivation ofResult(SqlType type, List<Expr> arguments) {
        return of(arguments.stream()
                .filter(argument -> argument.type().isCollatable() == type.isCollatable())
                .toList());
    }

    private static long number(Expr constant) {
        return constant.constant() instanceof Long number ? number : 0;
    }

    private Derivation with(Derivation other) {
        if (strength != other.strength) {
            return strength.compareTo(other.strength) > 0 ? this : other;
        } else if (strength == Strength.NONE) {
            return fields.isEmpty() || other.fields.isEmpty()
                    ? (fields.isEmpty() ? other : this)
                    : new Derivation(
                            strength,
                            collation,
                            Streams.zip(fields.stream(), other.fields.stream(), Derivation::with)
                                    .toList());
        } else if (collation == other.collation) {
            return this;
        } else if (strength == Strength.EXPLICIT) {
            throw new PgException(SqlState.COLLATION_MISMATCH, "collation mismatch between explicit collations");
        } else if (collation == Collations.DEFAULT || other.collation == Collations.DEFAULT) {
            return collation == Collations.DEFAULT ? other : this;
        }
        return new Derivation(Strength.CONFLICT, Collations.DEFAULT, List.of());
    }
}
