package io.tidewater.query.forward;

import com.google.common.collect.ImmutableMap;
import com.google.common.hash.HashCode;
import io.tidewater.engine.Tenant;
import io.tidewater.engine.admission.Traffic;
import io.tidewater.scan.snapshot.Stamp;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.Attributes;
import java.util.Map;
import java.util.Optional;

/**
 * One run of a plan, as an owner gets it.
 *
 * @param plan the digest of the {@link PlanDefinition}
 * @param definition that itself, if the owner may lack it
 * @param access the record that the definition names, if the owner may lack it
 * @param mayMove whether the read can still take a newer position
 * @param account whose share of the owner's places it takes
 * @param nanosLeft until its time-out
 * @param isWatched whether the reply is to say what it waited for
 * @param isAnalyzed whether the reply is to have the lines of EXPLAIN ANALYZE, in place of rows or beside a state
 * @param settings the session's values of those that choose routes
 */
record ForwardedRun(
        HashCode plan,
        Optional<String> definition,
        Optional<Attributes> access,
        Stamp stamp,
        boolean mayMove,
        Tenant account,
        Traffic traffic,
        long nanosLeft,
        boolean isWatched,
        boolean isAnalyzed,
        Map<String, String> settings,
        RunInputs inputs) {
    byte[] encode() {
        var out = new ByteOutput(256);
        out.writeSized(plan.asBytes());
        out.writeBoolean(definition.isPresent());
        definition.ifPresent(out::writeString);
        out.writeBoolean(access.isPresent());
        access.ifPresent(record -> record.writeTo(out));
        out.writeVarLong(stamp.batch());
        out.writeVarLong(stamp.position());
        out.writeLong(stamp.commitTimeMicros());
        out.writeBoolean(mayMove);
        out.writeString(account.user());
        write(out, account.settings());
        out.writeString(traffic.name());
        out.writeLong(nanosLeft);
        out.writeBoolean(isWatched);
        out.writeBoolean(isAnalyzed);
        write(out, settings);
        inputs.writeTo(out);
        return out.toByteArray();
    }

    static ForwardedRun decode(byte[] bytes) {
        var in = new ByteInput("A peer's run", bytes);
        return new ForwardedRun(
                HashCode.fromBytes(in.readSized()),
                in.readBoolean() ? Optional.of(in.readString()) : Optional.empty(),
                in.readBoolean() ? Optional.of(Attributes.readFrom(in)) : Optional.empty(),
                new Stamp(in.readVarLong(), in.readVarLong(), in.readLong()),
                in.readBoolean(),
                new Tenant(in.readString(), readMap(in)),
                Traffic.valueOf(in.readString()),
                in.readLong(),
                in.readBoolean(),
                in.readBoolean(),
                readMap(in),
                RunInputs.readFrom(in));
    }

    private static void write(ByteOutput out, Map<String, String> values) {
        out.writeList(values.entrySet(), entry -> {
            out.writeString(entry.getKey());
            out.writeString(entry.getValue());
        });
    }

    private static Map<String, String> readMap(ByteInput in) {
        return ImmutableMap.copyOf(in.readList(() -> Map.entry(in.readString(), in.readString())));
    }
}
