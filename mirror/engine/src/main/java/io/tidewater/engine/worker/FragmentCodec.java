package io.tidewater.engine.worker;

import com.google.common.base.Preconditions;
import io.tidewater.base.Json;
import io.tidewater.dialect.collation.Collation;
import io.tidewater.engine.Job;
import io.tidewater.engine.spread.Fragment;
import io.tidewater.scan.Batch;
import java.util.List;
import java.util.Optional;

/** The form in which a fragment goes to another query node, and its rows come back. It is never stored. */
public final class FragmentCodec {
    /** SQL means the same only to the release that wrote it, whose own functions it calls. */
    private static final String RELEASE =
            String.valueOf(FragmentCodec.class.getPackage().getImplementationVersion());

    private FragmentCodec() {}

    public static byte[] encode(Fragment fragment) {
        Job.Call call = fragment.call();
        return Wire.written(wire -> {
            wire.writeString(RELEASE)
                    .writeList(
                            Collation.namedIn(call.query().sql() + call.parameters()),
                            collation -> wire.writeString(collation.definition()));
            WorkerProtocol.write(wire, call);
            wire.writeBytes(Json.bytes(fragment.terms()));
        });
    }

    /** @throws IllegalArgumentException if it comes from another release */
    public static Fragment decode(byte[] bytes) {
        Wire wire = Wire.reading(bytes);
        String release = wire.readString();
        Preconditions.checkArgument(release.equals(RELEASE), "A fragment of release %s", release);
        wire.readList(wire::readString).forEach(Collation::define);
        return new Fragment(WorkerProtocol.readCall(wire), Json.parse(wire.readBytes(), Fragment.Terms.class));
    }

    /** @param rows empty if they were too many */
    public static byte[] encodeRows(Optional<List<Batch>> rows) {
        return Wire.written(wire -> {
            wire.writeBoolean(rows.isPresent());
            rows.ifPresent(batches -> wire.writeList(batches, batch -> BatchCodec.write(wire, batch)));
        });
    }

    public static Optional<List<Batch>> decodeRows(byte[] bytes) {
        Wire wire = Wire.reading(bytes);
        return wire.readBoolean() ? Optional.of(wire.readList(() -> BatchCodec.read(wire))) : Optional.empty();
    }
}
