package io.tidewater.dialect.plan;

import io.tidewater.dialect.syntax.Node.Frame.Exclusion;
import io.tidewater.dialect.syntax.Node.Frame.Unit;
import io.tidewater.dialect.syntax.Node.FrameBound.Side;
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

    /** @param offset of PRECEDING and FOLLOWING. It reads no slot, and fails if it is null or negative. */
    public record Bound(Side side, @Nullable Expr offset) {
        Bound map(UnaryOperator<Expr> change) {
            return offset == null ? this : new Bound(side, change.apply(offset));
        }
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
