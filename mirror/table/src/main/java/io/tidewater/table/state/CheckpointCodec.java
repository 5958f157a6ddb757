package io.tidewater.table.state;

import com.google.common.collect.Streams;
import io.tidewater.base.Position;
import io.tidewater.log.Epoch;
import io.tidewater.log.LogSlot;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.history.Histories;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SchemaCodec;
import io.tidewater.table.schema.TableSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.pcollections.HashTreePMap;
import org.pcollections.TreePMap;

/** The stored form of a whole state, which {@code docs/internals/format.md} describes. */
public final class CheckpointCodec {
    private CheckpointCodec() {}

    public static byte[] encode(MirrorState state) {
        ByteOutput out = new ByteOutput();
        out.writeVarLong(state.version().value());
        out.writeVarLong(state.epoch().value());
        out.writeString(state.committer());
        out.writeVarLong(state.clockMillis());
        state.checkpoint().writeTo(out);
        out.writeVarLong(state.control().request());
        out.writeBoolean(state.paused());
        state.applied().writeTo(out);
        out.writeVarLong(state.nextFileId());
        out.writeList(state.tables().values(), table -> write(out, table));
        out.writeList(state.pending().values(), span -> span.writeTo(out));
        writeNumbered(out, state.condemned(), condemned -> {
            out.writeVarLong(condemned.clockMillis());
            out.writeList(condemned.objects(), out::writeString);
            out.writeVarLong(condemned.metalogFloor().value());
            out.writeVarLong(condemned.versionFloor().value());
        });
        state.database().writeTo(out);
        state.tables().values().forEach(table -> out.writeList(table.indexes().values(), index -> index.writeTo(out)));
        state.tables().values().forEach(table -> out.writeList(table.feed().pages(), page -> page.writeTo(out)));
        state.tables().values().forEach(table -> table.feed().past().writeTo(out));
        state.vacated().writeTo(out);
        state.tables().values().forEach(table -> table.feed().past().writeGapsTo(out));
        state.vacated().writeUnwatchedTo(out);
        state.tables().values().stream()
                .flatMap(table -> table.indexes().values().stream())
                .forEach(index -> index.strays().writeTo(out));
        state.tables()
                .values()
                .forEach(table ->
                        out.writeVarLong(table.feed().past().upgradedAfter().value()));
        state.histories().writeTo(out);
        return out.toChecksummedBytes();
    }

    static MirrorState decode(Checkpoint checkpoint, byte[] bytes) {
        ByteInput in = ByteInput.ofChecksummed("The checkpoint " + checkpoint.prefix(), bytes);
        in.check(in.readVarLong() == checkpoint.version().value(), "it is of another version");
        long epoch = in.readVarLong();
        String committer = in.readString();
        long clockMillis = in.readVarLong();
        Checkpoint previous = Checkpoint.readFrom(in);
        Control control = new Control(in.readVarLong(), in.readBoolean());
        Progress applied = Progress.readFrom(in);
        long nextFileId = in.readVarLong();
        List<TableState> tables = in.readList(() -> readTable(in));
        List<Span> pending = in.readList(() -> Span.readFrom(in));
        TreePMap<Long, Condemned> condemned = readNumbered(
                in,
                () -> new Condemned(
                        in.readVarLong(),
                        in.readList(in::readString),
                        new LogSlot(in.readVarLong()),
                        new LogSlot(in.readVarLong())));
        Attributes database = in.remaining() == 0 ? Attributes.NONE : Attributes.readFrom(in); // Format 1 ends here.
        if (in.remaining() > 0) {
            tables = tables.stream()
                    .map(table -> table.withIndexes(index(in.readList(() -> TableIndex.readFrom(in)), TableIndex::id)))
                    .toList();
        }
        if (in.remaining() > 0) {
            tables = tables.stream()
                    .map(table -> table.with(new Feed(
                            table.feed().oldestPosition(),
                            in.readList(() -> FeedPage.readFrom(in)),
                            table.feed().items(),
                            table.feed().past())))
                    .toList();
        }
        VacatedNames vacated = VacatedNames.NONE;
        if (in.remaining() > 0) {
            tables = tables.stream()
                    .map(table -> table.with(table.feed().with(FeedPast.readFrom(in))))
                    .toList();
            vacated = VacatedNames.readFrom(in);
        }
        if (in.remaining() > 0) {
            tables = tables.stream()
                    .map(table ->
                            table.with(table.feed().with(table.feed().past().withGapsFrom(in))))
                    .toList();
            vacated = vacated.withUnwatchedFrom(in);
        }
        if (in.remaining() > 0) {
            tables = tables.stream().map(table -> withStrays(table, in)).toList();
        }
        Position compacted = (pending.isEmpty() ? applied : pending.getLast().end()).position();
        tables = tables.stream()
                .map(table -> table.with(table.feed()
                        .with(table.feed()
                                .past()
                                .upgradedAfter(in.remaining() > 0 ? new Position(in.readVarLong()) : compacted))))
                .toList();
        Histories histories = in.remaining() > 0 ? Histories.readFrom(in) : Histories.NONE;
        Map<String, Integer> uses = new HashMap<>();
        Streams.concat(
                        histories.objects(),
                        tables.stream().flatMap(TableState::objects),
                        pending.stream().flatMap(Span::objects))
                .forEach(object -> uses.merge(object, 1, Integer::sum));
        return new MirrorState(
                checkpoint.version(),
                new Epoch(epoch),
                committer,
                clockMillis,
                previous,
                control,
                applied,
                nextFileId,
                database,
                index(tables, TableState::id),
                vacated,
                histories,
                index(pending, span -> span.end().batch().value()),
                condemned,
                HashTreePMap.from(uses));
    }

    private static void write(ByteOutput out, TableState table) {
        SchemaCodec.write(out, table.schema());
        out.writeBoolean(table.copying());
        out.writeList(table.files().values(), file -> file.writeTo(out));
        out.writeVarLong(table.feed().oldestPosition().value());
        writeNumbered(out, table.feed().items(), item -> item.writeTo(out));
        out.writeList(table.keyRuns().values(), run -> run.writeTo(out));
    }

    private static TableState readTable(ByteInput in) {
        TableSchema schema = SchemaCodec.read(in);
        boolean copying = in.readBoolean();
        List<TargetFile> files = in.readList(() -> TargetFile.readFrom(in));
        var oldest = new Position(in.readVarLong());
        // Before format 4, nothing says whether entries have expired.
        var past = FeedPast.NONE.missing(new Commit(new Position(Math.max(0, oldest.value() - 1)), 0));
        Feed feed = new Feed(oldest, List.of(), readNumbered(in, () -> Feed.Item.readFrom(in)), past);
        return new TableState(
                schema,
                copying,
                index(files, TargetFile::id),
                files.stream().mapToLong(TargetFile::liveRows).sum(),
                feed,
                index(in.readList(() -> KeyRun.readFrom(in)), KeyRun::id),
                TreePMap.empty());
    }

    private static TableState withStrays(TableState table, ByteInput in) {
        TableState result = table;
        for (TableIndex index : table.indexes().values()) {
            result = result.with(index.with(Strays.readFrom(in)));
        }
        return result;
    }

    private static <V> void writeNumbered(ByteOutput out, TreePMap<Long, V> values, Consumer<V> write) {
        out.writeList(values.entrySet(), numbered -> {
            out.writeVarLong(numbered.getKey());
            write.accept(numbered.getValue());
        });
    }

    private static <V> TreePMap<Long, V> readNumbered(ByteInput in, Supplier<V> read) {
        TreeMap<Long, V> values = new TreeMap<>();
        in.readList(() -> Map.entry(in.readVarLong(), read.get()))
                .forEach(numbered -> values.put(numbered.getKey(), numbered.getValue()));
        return TreePMap.fromSortedMap(values);
    }

    private static <K extends Comparable<K>, V> TreePMap<K, V> index(List<V> values, Function<V, K> key) {
        TreeMap<K, V> indexed = new TreeMap<>();
        values.forEach(value -> indexed.put(key.apply(value), value));
        return TreePMap.fromSortedMap(indexed);
    }
}
