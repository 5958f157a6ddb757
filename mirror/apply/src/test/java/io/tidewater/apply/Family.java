package io.tidewater.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.table.codec.Words;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.VectorBuilder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Tenants' projects, their tasks, and the tasks' notes. Each row has an id, an owner, a time and a text. */
record Family(Kind kind) {
    static final int PROJECTS = 1;
    static final int TASKS = 2;
    static final int NOTES = 3;
    static final List<String> NAMES = List.of("projects", "tasks", "notes");

    static final int ID = 1;
    static final int OWNER = 2;
    static final int MADE_AT = 3;
    static final int BODY = 4;
    static final int SEEN_AT = 5;

    /** As a number, this stands for NULL. */
    static final int NOBODY = -1;

    /** As a UUID, this is another value with the code of the number 1. */
    static final int TWIN_OF_ONE = -3;

    TableSchema table(int id) {
        return new TableSchema(
                id,
                1,
                "public",
                NAMES.get(id - 1),
                List.of(
                        new Column(ID, "id", ColumnType.of(kind), false),
                        new Column(OWNER, "owner", ColumnType.of(kind), true),
                        new Column(MADE_AT, "made_at", ColumnType.of(Kind.TIMESTAMPTZ), true),
                        new Column(BODY, "body", ColumnType.of(Kind.TEXT), true),
                        new Column(SEEN_AT, "seen_at", ColumnType.of(Kind.TIMESTAMPTZ), true)),
                List.of(ID),
                Attributes.NONE.with("oid", Optional.of(Integer.toString(id))));
    }

    List<TableSchema> tables() {
        return List.of(table(PROJECTS), table(TASKS), table(NOTES));
    }

    static IndexRequest byTenant(int tableId) {
        return IndexRequest.want(tableId, OWNER, List.of())
                .under(IntStream.range(PROJECTS, tableId)
                        .mapToObj(above -> new Ancestor(above, ID, OWNER))
                        .toList()
                        .reversed());
    }

    Value value(int number) {
        return value(kind, number);
    }

    TableSteps write(Batches batches, int tableId, Operation operation, IntStream numbers, IntUnaryOperator owner) {
        int[] ids = numbers.toArray();
        return batches.changes(
                table(tableId),
                RowBlock.of(
                        column(kind, ids, id -> id),
                        column(kind, ids, owner),
                        column(Kind.TIMESTAMPTZ, ids, id -> id % 50 == 0 ? NOBODY : Math.floorMod(Words.mix(id), 1000)),
                        column(Kind.TEXT, ids, id -> id % 700),
                        column(Kind.TIMESTAMPTZ, ids, id -> id)),
                Arrays.stream(ids).map(_ -> operation.ordinal()).toArray());
    }

    private static ColumnVector column(Kind kind, int[] ids, IntUnaryOperator number) {
        VectorBuilder vector = VectorBuilder.of(ColumnType.of(kind), ids.length);
        Arrays.stream(ids).map(number).forEach(it -> vector.addValue(it == NOBODY ? null : value(kind, it)));
        return vector.build();
    }

    /** The hash mixes one half in after the other, so the second can make up for a change in the first. */
    private static Value twin(byte[] uuid) {
        long start = (uuid.length + 1L) * 0x9E3779B97F4A7C15L;
        long first = Words.littleLong(uuid, 0);
        byte[] twin = new byte[uuid.length];
        Words.putLittleLong(twin, 0, ~first);
        Words.putLittleLong(twin, 8, Words.littleLong(uuid, 8) ^ Words.mix(start ^ first) ^ Words.mix(start ^ ~first));
        return new Value.OfBytes(twin);
    }

    private static Value value(Kind kind, int number) {
        if (number == TWIN_OF_ONE) {
            return twin(ValueOrder.bytes(value(kind, 1)));
        }
        return switch (kind) {
            case TEXT -> new Value.OfBytes(Long.toString(Words.mix(number), 36).getBytes(UTF_8));
            case UUID ->
                new Value.OfBytes(ByteBuffer.allocate(16)
                        .putLong(Words.mix(number))
                        .putLong(number)
                        .array());
            default -> new Value.OfLong(number);
        };
    }
}
