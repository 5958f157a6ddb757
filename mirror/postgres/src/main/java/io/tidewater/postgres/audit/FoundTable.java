package io.tidewater.postgres.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.tidewater.base.Json;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.schema.Authorship;
import io.tidewater.postgres.schema.Origin;
import io.tidewater.postgres.schema.SourceTable;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A table as the first statement found it that has changed its layout since its last description. Unless DDL went
 * unseen in between, that is as it was described. See {@code keep_found} in {@code outline.sql}.
 */
record FoundTable(Layout layout, Origin origin) {
    private static final String QUERY = """
            WITH described AS MATERIALIZED (
              SELECT id, author, coalesce((SELECT max(place) FROM @mirror@.receipts WHERE writer = author::text::xid8), '0/0') AS last_place
              FROM unnest(?::bigint[], ?::bigint[]) known(id, author))
            SELECT id, found::text FROM (
              SELECT DISTINCT ON (id) id, found FROM described JOIN @mirror@.findings ON relation = id
              WHERE place > last_place AND writer <> author::text::xid8 ORDER BY id, place) first WHERE found <> 'null'""";

    /** By oid. A statement that began before the last description had committed tells nothing. */
    static Map<Long, FoundTable> of(SourceConnection link, Collection<Long> oids, Authorship authorship) {
        List<Long> described =
                oids.stream().filter(oid -> authorship.writerOf(oid) != 0).toList();
        return link
                .query(
                        QUERY,
                        row -> Map.entry(
                                row.getLong(1), Json.parse(row.getString(2).getBytes(UTF_8), FoundTable.class)),
                        Longs.toArray(described),
                        described.stream().mapToLong(authorship::writerOf).toArray())
                .stream()
                .filter(found ->
                        !authorship.isOvertaken(found.getKey(), found.getValue().origin()))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** Any other name counts, since nothing tells whether another table had the known one. */
    Optional<String> damage(SourceTable known, Authorship authorship) {
        return layout.name().equals(known.name()) && layout.schema() == authorship.schemaOf(known.oid())
                ? layout.damage(known)
                : Optional.of("its name");
    }
}
