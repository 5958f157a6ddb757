package io.tidewater.table.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.SchemaCodec;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.Values;
import io.tidewater.table.source.SourceAttributes;
import io.tidewater.table.source.SourceScope;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One shard's table, and where its rows lie. Each is an attribute of the database.
 *
 * @param own as the shard's reader has defined it. No stored table has its id.
 * @param table the id of the united table that holds its rows
 * @param slots by their own ids, where its columns lie there. A dropped one stays listed, since its values stay behind.
 */
public record ShardTable(int shard, TableSchema own, boolean copying, int table, Map<Integer, Slot> slots) {
    private static final String TOPIC = SourceAttributes.TOPIC + ".member";

    /**
     * A column of the united table.
     *
     * @param fallback what it shows for rows that were written without it
     */
    public record Slot(int id, Optional<Value> fallback) {}

    public ShardTable {
        slots = ImmutableSortedMap.copyOf(slots);
    }

    public Slot slot(int ownColumn) {
        return requireNonNull(slots.get(ownColumn));
    }

    /** The ids of the slots that its present columns have. */
    public Set<Integer> slotsInUse() {
        return own.columns().stream().map(column -> slot(column.id()).id()).collect(Collectors.toSet());
    }

    public List<Integer> keySlots() {
        return own.keyColumnIds().stream().map(id -> slot(id).id()).toList();
    }

    public List<String> name() {
        return List.of(own.namespace(), own.name());
    }

    public ShardTable with(TableSchema defined, boolean isCopying) {
        return new ShardTable(shard, defined, isCopying, table, slots);
    }

    /** The columns and key of the segments that hold rows of a version of its table. Their other traits do not matter to a file. */
    public TableSchema layout(TableSchema version) {
        Stream<Column> columns = version.columns().stream()
                .map(column -> new Column(
                        slot(column.id()).id(),
                        column.name(),
                        column.type(),
                        !version.keyColumnIds().contains(column.id())));
        return new TableSchema(
                table,
                0,
                version.namespace(),
                version.name(),
                Stream.concat(columns, Stream.of(TableSchema.SHARD)).toList(),
                Stream.concat(keySlots().stream(), Stream.of(TableSchema.SHARD.id()))
                        .toList());
    }

    /** Tables' own ids differ between shards. */
    public static String attributeName(int ownTable) {
        return TOPIC + "." + ownTable;
    }

    public static List<ShardTable> all(Attributes database) {
        return database.topic(TOPIC).values().values().stream()
                .map(ShardTable::decode)
                .toList();
    }

    /** Without decoding those of other shards. */
    public static List<ShardTable> of(SourceScope shard, Attributes database) {
        return database.topic(TOPIC).values().entrySet().stream()
                .filter(entry -> shard.hasId(Integer.parseInt(entry.getKey())))
                .map(entry -> decode(entry.getValue()))
                .toList();
    }

    public String encode() {
        var out = new ByteOutput();
        out.writeVarLong(shard);
        SchemaCodec.write(out, own);
        out.writeBoolean(copying);
        out.writeVarLong(table);
        out.writeList(slots.entrySet(), entry -> {
            out.writeVarLong(entry.getKey());
            out.writeVarLong(entry.getValue().id());
            Values.write(out, entry.getValue().fallback().orElse(null));
        });
        return Base64.getEncoder().encodeToString(out.toByteArray());
    }

    private static ShardTable decode(String text) {
        byte[] bytes = Base64.getDecoder().decode(text);
        var in = new ByteInput("A shard's table", bytes, 0, bytes.length);
        return new ShardTable(
                in.readVarInt(),
                SchemaCodec.read(in),
                in.readBoolean(),
                in.readVarInt(),
                ImmutableMap.copyOf(in.readList(() ->
                        Map.entry(in.readVarInt(), new Slot(in.readVarInt(), Optional.ofNullable(Values.read(in)))))));
    }
}
