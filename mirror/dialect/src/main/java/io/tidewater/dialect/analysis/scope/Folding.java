package io.tidewater.dialect.analysis.scope;

import io.tidewater.dialect.plan.Expr;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Whether PostgreSQL's planner makes a constant of an expression. That decides the rows of a set beside a null.
 *
 * @param value what the constant is or would be, if that is known
 */
public record Folding(Certainty certainty, Expr.@Nullable Constant value) {
    public static final Folding NEVER = new Folding(Certainty.NEVER, null);
    public static final Folding UNKNOWN = perhaps(null);

    enum Certainty {
        NEVER,
        PERHAPS,
        SURELY
    }

    public static Folding surely(Expr.Constant value) {
        return new Folding(Certainty.SURELY, value);
    }

    public static Folding perhaps(Expr.@Nullable Constant value) {
        return new Folding(Certainty.PERHAPS, value);
    }

    public boolean isSure() {
        return certainty == Certainty.SURELY;
    }

    public boolean isDoubtful() {
        return certainty == Certainty.PERHAPS;
    }

    /** The constant, if it surely is one. */
    public Expr.@Nullable Constant sure() {
        return isSure() ? value : null;
    }

    public boolean is(@Nullable Object constant) {
        return isSure() && value != null && Objects.equals(value.constant(), constant);
    }

    public boolean isNull() {
        return is(null);
    }

    public boolean mayBeNull() {
        return certainty != Certainty.NEVER && (value == null || value.isNull());
    }

    public Folding doubted() {
        return isSure() ? perhaps(value) : this;
    }

    /** For a column that an outer join or a grouping set may blank. It stays a constant only if it is a strict call on a null. */
    public Folding padded() {
        return mayBeNull() ? UNKNOWN : NEVER;
    }
}
