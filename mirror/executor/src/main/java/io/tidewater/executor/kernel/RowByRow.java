package io.tidewater.executor.kernel;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Operation.Arguments;
import io.tidewater.dialect.plan.Operation.Trait;
import io.tidewater.dialect.value.Footprint;
import io.tidewater.executor.vector.Appender;
import io.tidewater.executor.vector.Vector;
import io.tidewater.table.vector.Bits;
import org.jspecify.annotations.Nullable;

/** Runs a call's boxed body for each row. */
final class RowByRow {
    /** The {@link Work} hears of values once they add up to this. A row that is larger is announced beforehand. */
    private static final long BYTES_BETWEEN_CHARGES = 1 << 13;

    private RowByRow() {}

    /** The result stays charged. */
    static Vector compute(Call call, Operands in) {
        Operation operation = call.operation();
        boolean strict = !operation.has(Trait.LENIENT);
        @Nullable Object[] values = new Object[in.count()];
        long uniformBytes = 0;
        for (int i = 0; i < values.length; i++) {
            if (in.get(i).size() == 1) {
                values[i] = in.get(i).get(0);
                uniformBytes += Footprint.of(values[i]);
            }
        }
        long[] nulls = !strict ? null : in.hasUniformNull() ? Bits.allSet(in.size()) : in.nulls();
        var arguments = new Arguments(values.length, i -> values[i]);
        var results = Appender.of(call.type(), in.size());
        long held = Work.heldBytes();
        long uncharged = 0;
        for (int row = 0; row < in.size(); row++) {
            if (nulls != null && Bits.get(nulls, row)) {
                results.add(null);
                continue;
            }
            long given = uniformBytes;
            for (int i = 0; i < values.length; i++) {
                if (in.get(i).size() > 1) {
                    values[i] = in.get(i).get(row);
                    given += Footprint.of(values[i]);
                }
            }
            Object result = given < BYTES_BETWEEN_CHARGES
                    ? Evaluator.compute(operation, arguments, call.type())
                    : Evaluator.run(operation, arguments, call.type());
            results.add(result);
            uncharged += given + Footprint.of(result);
            if (uncharged >= BYTES_BETWEEN_CHARGES) {
                long wanted = held + results.retainedBytes();
                Work.backTo(wanted);
                Work.charge(wanted - Work.heldBytes());
                Work.step(uncharged);
                uncharged = 0;
            }
        }
        return results.vector();
    }
}
