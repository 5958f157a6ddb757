package io.tidewater.query.owner;

import com.google.common.base.Strings;
import io.tidewater.base.Delay;
import io.tidewater.engine.admission.Delays;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.List;

/** What a node answers to a run that it was asked to do. */
public sealed interface OwnerReply {
    /** @param small see {@link io.tidewater.engine.admission.RecentQueries} */
    record Rows(HeldRows rows, long workNanos, boolean small, Delays delays) implements OwnerReply {}

    /**
     * The state of a step, for its share of a spread run.
     *
     * @param steps the lines of EXPLAIN ANALYZE, if another node has asked for them
     */
    record Folded(byte[] state, long workNanos, Delays delays, List<String> steps) implements OwnerReply {
        public Folded(byte[] state, long workNanos) {
            this(state, workNanos, Delays.NONE, List.of());
        }
    }

    /** An error that the asking node would meet too, or a refusal for overload. */
    record Failure(PgException error) implements OwnerReply {}

    enum Declined implements OwnerReply {
        /** It must be sent the plan's definition, and the record of access that goes with it. */
        UNKNOWN_PLAN,
        /** It has not reached the position in time, or the call failed. Another node may do better. */
        UNAVAILABLE,
        /** A shape would answer at a newer position. */
        POSITION_PASSED,
        /** The result is better streamed by the asking node. */
        TOO_LARGE,
        /** Anything else. The asking node finds out for itself. */
        UNABLE
    }

    /** With what the run waited for, if it has a result. */
    default OwnerReply after(Delays delays) {
        return switch (this) {
            case Rows rows -> new Rows(rows.rows, rows.workNanos, rows.small, delays);
            case Folded share -> new Folded(share.state, share.workNanos, delays, share.steps);
            case Failure _, Declined _ -> this;
        };
    }

    default byte[] encode() {
        var out = new ByteOutput();
        out.writeBoolean(this instanceof Rows || this instanceof Folded);
        out.writeBoolean(this instanceof Failure || this instanceof Folded);
        switch (this) {
            case Folded(byte[] state, long workNanos, Delays delays, List<String> steps) -> {
                out.writeSized(state);
                out.writeZigZag(workNanos);
                write(out, delays);
                out.writeList(steps, out::writeString);
            }
            case Rows(HeldRows rows, long workNanos, boolean small, Delays delays) -> {
                RowsCodec.write(out, rows);
                out.writeZigZag(workNanos);
                out.writeBoolean(small);
                write(out, delays);
            }
            case Failure(PgException error) -> {
                out.writeString(error.state().name());
                out.writeString(error.getMessage());
                out.writeString(Strings.nullToEmpty(error.detail()));
                out.writeString(Strings.nullToEmpty(error.hint()));
                out.writeVarLong(error.position());
            }
            case Declined reason -> out.writeString(reason.name());
        }
        return out.toByteArray();
    }

    static OwnerReply decode(byte[] bytes) {
        var in = new ByteInput("An owner's reply", bytes);
        boolean rows = in.readBoolean();
        boolean failure = in.readBoolean();
        if (rows) {
            return failure
                    ? new Folded(in.readSized(), in.readZigZag(), readDelays(in), in.readList(in::readString))
                    : new Rows(RowsCodec.read(in), in.readZigZag(), in.readBoolean(), readDelays(in));
        }
        return failure ? new Failure(readError(in)) : Declined.valueOf(in.readString());
    }

    private static void write(ByteOutput out, Delays delays) {
        for (Delay cause : Delay.values()) {
            out.writeVarLong(delays.nanos(cause));
        }
    }

    private static Delays readDelays(ByteInput in) {
        return Delays.of(_ -> in.readVarLong());
    }

    private static PgException readError(ByteInput in) {
        var error = new PgException(SqlState.valueOf(in.readString()), in.readString());
        String detail = in.readString();
        String hint = in.readString();
        error = detail.isEmpty() ? error : error.withDetail(detail);
        return (hint.isEmpty() ? error : error.withHint(hint)).at(in.readVarInt() - 1);
    }
}
