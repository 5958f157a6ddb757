package io.tidewater.dialect.shape;

import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.value.Timestamps;
import io.tidewater.pgsql.codec.Interval;
import java.util.regex.Pattern;

/** Tells expressions that cut a time down to a second or more, so that rows of one second can share their value. */
public final class TimeBuckets {
    private static final Pattern CUTS = Pattern.compile(
            "#(trunc_)?(minute|hour|day|week|month|quarter|year)|#(trunc_second|date|dow|isodow|doy|isoyear)");

    private TimeBuckets() {}

    /** Whether the value is the same for all times of the slot within a second. Zones shift by whole seconds, and at them. */
    public static boolean ignoresFractions(Expr value, Slot time) {
        return (time.type().is(Kind.TIMESTAMP) || time.type().is(Kind.TIMESTAMPTZ)) && isCut(value, time);
    }

    private static boolean isCut(Expr value, Slot time) {
        if (value instanceof Call call && cuts(call, time)) {
            return true;
        }
        return !value.equals(time) && value.children().stream().allMatch(child -> isCut(child, time));
    }

    private static boolean cuts(Call call, Slot time) {
        String name = FunctionTable.nameOf(call.operation());
        if (name.equals("date_bin")) {
            return call.argument(0).constant() instanceof Interval stride
                    && stride.micros() % Timestamps.SECOND == 0
                    && call.argument(2).constant() instanceof Long origin
                    && origin % Timestamps.SECOND == 0
                    && isShifted(call.argument(1), time);
        }
        return CUTS.matcher(name).matches() && takesShifted(call, time);
    }

    private static boolean takesShifted(Call call, Slot time) {
        return isShifted(call.argument(0), time)
                && call.children().stream().skip(1).allMatch(Expr.Constant.class::isInstance);
    }

    private static boolean isShifted(Expr value, Slot time) {
        return value.equals(time)
                || (value instanceof Call call
                        && (call.isCallOf(Core.RELABEL)
                                || FunctionTable.nameOf(call.operation()).equals("#to_local"))
                        && takesShifted(call, time));
    }
}
