package io.tidewater.postgres.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.base.Json;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.SourceColumn;
import io.tidewater.postgres.schema.SourceTable;
import io.tidewater.postgres.slot.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The columns of a table or partition, in the order in which the stream sends them.
 *
 * @param identity the names of those whose old values it sends; none if PostgreSQL refuses updates and deletes
 */
record RelationLayout(long oid, List<Attribute> attributes, Set<String> identity) {
    record Attribute(String name, long type, int typmod) {}

    static RelationLayout read(Message message) {
        long oid = message.readOid();
        message.readString(); // The schema,
        message.readString(); // the name
        message.readByte(); // and the replica identity.
        List<Attribute> attributes = new ArrayList<>();
        Set<String> identity = new HashSet<>();
        for (int remaining = message.readShort(); remaining > 0; remaining--) {
            boolean identifies = (message.readByte() & 1) != 0;
            attributes.add(new Attribute(message.readString(), message.readOid(), message.readInt()));
            if (identifies) {
                identity.add(attributes.getLast().name());
            }
        }
        return new RelationLayout(oid, attributes, identity);
    }

    /** The cell of each mirrored column, or empty if the table has changed without a notice. */
    Optional<int[]> cellsOf(MirroredTable mirrored) {
        SourceTable table = mirrored.source();
        int[] cells = table.columns().stream()
                .mapToInt(column -> attributes.indexOf(
                        new Attribute(column.name(), column.declaredType(), column.declaredTypmod())))
                .toArray();
        boolean matches =
                attributes.size() == table.sentColumns() && Arrays.stream(cells).allMatch(cell -> cell >= 0);
        return matches && keepsPlaces(mirrored, cells) && tellsOldKeysOf(table) ? Optional.of(cells) : Optional.empty();
    }

    /**
     * An unseen rename may have given an excluded column the name of a mirrored one. It cannot have given it that one's
     * place. See {@code places} in {@code describe.sql}.
     */
    private boolean keepsPlaces(MirroredTable table, int[] cells) {
        List<SourceColumn> columns = table.source().columns();
        return table.source().attributes().get("places").stream()
                .map(json -> Json.parse(json.getBytes(UTF_8), JsonNode.class))
                .map(byOid -> byOid.path(Long.toString(
                        byOid.has(Long.toString(oid)) ? oid : table.source().oid())))
                .allMatch(numbers -> IntStream.range(0, cells.length)
                        .allMatch(i ->
                                numbers.path(cells[i]).asInt() == columns.get(i).number()));
    }

    private boolean tellsOldKeysOf(SourceTable table) {
        return identity.isEmpty()
                || table.columns().stream()
                        .filter(column -> table.key().contains(column.number()))
                        .allMatch(column -> identity.contains(column.name()));
    }
}
