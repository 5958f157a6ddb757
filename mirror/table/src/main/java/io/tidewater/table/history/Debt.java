package io.tidewater.table.history;

import static io.tidewater.table.history.HistoryColumns.joined;

import com.google.common.collect.Iterables;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.metalog.Step;
import io.tidewater.table.state.Extent;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Versions that some rounds of apply have ended, and that still lie in the files which they were written to.
 *
 * @param copyId the id that the table had then
 * @param enders the truncations and the segments of rewrites in those rounds
 * @param after the position before the first round. No version ends at or before it.
 * @param through the end of the last
 */
public record Debt(int copyId, List<EndedRows> rows, List<Step> enders, long after, Milestone through) {
    /** With a later one of the same copy. A file's rows stay together, so that it is read once for both. */
    Debt plus(Debt later) {
        Map<Extent, EndedRows.Some> some = new LinkedHashMap<>();
        List<EndedRows> all = new ArrayList<>();
        for (EndedRows ended : Iterables.concat(rows, later.rows)) {
            if (ended instanceof EndedRows.Some more) {
                some.merge(
                        Extent.of(more.file()),
                        more,
                        (one, other) ->
                                new EndedRows.Some(one.file(), one.rows().union(other.rows())));
            } else {
                all.add(ended);
            }
        }
        all.addAll(some.values());
        return new Debt(copyId, List.copyOf(all), joined(enders, later.enders), after, later.through);
    }

    Debt withoutFirst(int files) {
        return new Debt(copyId, List.copyOf(rows.subList(files, rows.size())), enders, after, through);
    }

    Stream<String> objects() {
        return Stream.concat(
                rows.stream().flatMap(EndedRows::objects),
                enders.stream()
                        .flatMap(step -> step instanceof Segment segment
                                ? Stream.of(segment.file().object())
                                : Stream.empty()));
    }

    void writeTo(ByteOutput out) {
        out.writeVarLong(copyId);
        out.writeList(rows, ended -> ended.writeTo(out));
        out.writeList(enders, step -> step.writeTo(out, out::writeString));
        out.writeVarLong(after);
        through.writeTo(out);
    }

    static Debt readFrom(ByteInput in) {
        return new Debt(
                in.readVarInt(),
                in.readList(() -> EndedRows.readFrom(in)),
                in.readList(() -> Step.readFrom(in, in::readString)),
                in.readVarLong(),
                Milestone.readFrom(in));
    }
}
