package io.tidewater.simulation.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.pcollections.PMap;
import org.pcollections.PVector;

/** One table at one position, with all changes that led there. */
public record Table(TableSchema schema, PMap<List<Value>, Row> rows, PVector<Event> feed) {
    /** One row of the change feed. */
    public record Event(long position, long sequence, String operation, Row row) {}

    /** The feed from a position on: the table's columns and then the change columns. */
    public List<List<Optional<Value>>> feedFrom(long position, LongUnaryOperator commitTimes) {
        return feed.stream()
                .filter(event -> event.position() >= position)
                .map(event -> {
                    Row row = switch (event.operation()) {
                        case "delete" -> event.row().keyOnly(schema);
                        case "truncate" ->
                            Row.of(schema, Collections.nCopies(schema.columns().size(), Optional.empty()));
                        default -> event.row();
                    };
                    Stream<Value> change = Stream.of(
                            new Value.OfLong(event.position()),
                            new Value.OfLong(event.sequence()),
                            new Value.OfLong(commitTimes.applyAsLong(event.position())),
                            new Value.OfBytes(event.operation().getBytes(UTF_8)));
                    return Stream.concat(row.under(schema.columns()).stream(), change.map(Optional::of))
                            .toList();
                })
                .toList();
    }

    public List<List<Optional<Value>>> values() {
        return rows.values().stream().map(row -> row.under(schema.columns())).toList();
    }
}
