package io.tidewater.dialect.plan;

import io.tidewater.dialect.syntax.Node.Frame.Exclusion;
import io.tidewater.dialect.syntax.Node.Frame.Unit;
import io.tidewater.dialect.syntax.Node.FrameBound.Side;
import io.tidewater.dialect.type.Kind;
import io.tidewater.pgsql.PgException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of its partition that a window function sees from one row. */
public record WindowFrame(Unit unit, Bound start, Bound end, Exclusion exclusion) {
    /** From the first row to the last peer. Without an order that is the whole partition. */
    public static final WindowFrame DEFAULT = new WindowFrame(
            Unit.RANGE,
            new Bound(Side.UNBOUNDED_PRECEDING, null),
            new Bound(Side.CURRENT_ROW, null),
            Exclusion.NO_OTHERS);

    public static final WindowFrame ALL_ROWS =
            new WindowFrame(Unit.ROWS, DEFAULT.start, new Bound(Side.UNBOUNDED_FOLLOWING, null), Exclusion.NO_OTHERS);

    /** @param offset of PRECEDING and FOLLOWING. It fails if it is null or negative, and reads a slot only if it {@link #varies}. */
    public record Bound(Side side, @Nullable Expr offset) {
        /**
         * Whether the offset is the length that some months or local days have at each row. A later row may then reach to an earlier
         * moment. As in PostgreSQL, the start of a frame stays where it was. For its end see {@link #endMovesBack}.
         */
        public boolean varies() {
            return offset != null && offset.type().is(Kind.INTERVAL) && !offset.isKnownEarly();
        }

        Bound map(UnaryOperator<Expr> change) {
            return offset == null ? this : new Bound(side, change.apply(offset));
        }
    }

    /** PostgreSQL's answer then depends on how it computes the function. */
    public static PgException endMovesBack() {
        return PgException.unsupported("a RANGE frame whose end in months or local days moves backward");
    }

    public boolean isDefault() {
        return equals(DEFAULT);
    }

    public List<Expr> offsets() {
        return Stream.concat(Stream.ofNullable(start.offset), Stream.ofNullable(end.offset))
                .toList();
    }

    /** Whether it holds the same rows, whichever of them are peers. */
    public boolean ignoresPeers() {
        return unit == Unit.ROWS && (exclusion == Exclusion.NO_OTHERS || exclusion == Exclusion.CURRENT_ROW);
    }

    /** The same, but beginning with the partition. */
    public WindowFrame fromFirstRow() {
        return new WindowFrame(unit, DEFAULT.start, end, exclusion);
    }

    WindowFrame map(UnaryOperator<Expr> change) {
        return new WindowFrame(unit, start.map(change), end.map(change), exclusion);
    }
}
