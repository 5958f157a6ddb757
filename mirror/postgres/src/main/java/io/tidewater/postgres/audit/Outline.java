package io.tidewater.postgres.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.tidewater.base.Json;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.schema.LogTies;
import io.tidewater.postgres.schema.SourceColumn;
import io.tidewater.postgres.schema.SourceTable;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table as {@code outline} in {@code outline.sql} gives it.
 *
 * @param obstacle why it cannot be mirrored now
 * @param irregularities what makes it or its partitions other than ordinary tables
 * @param attached whether it is a partition now
 * @param detaching whether one of its partitions is being detached concurrently
 * @param columnWriters by number, the transactions that last wrote a column and gave it its stamp, for dropped ones too
 * @param labelWriters by oid, the same for the enum labels among its spellings
 * @param stamps by number, those of its columns
 * @param namesake the relation that now has the name under which the mirror knows the table
 */
record Outline(
        Layout layout,
        long generationStamp,
        LogTies ties,
        Map<Long, Long> files,
        Optional<String> obstacle,
        List<Irregularity> irregularities,
        boolean attached,
        boolean detaching,
        Map<Integer, List<Long>> columnWriters,
        Map<Long, Long> labelWriters,
        Map<Integer, Long> stamps,
        Map<Long, String> spellings,
        Optional<Long> namesake) {
    /** Among the parts that DDL wrote, how the table is stored. See {@code emit} in {@code log.sql}. */
    private static final List<Long> STORAGE = List.of(0L);

    /**
     * @param writer the transaction that made the relation so, or a later one
     * @param inStorage whether that wrote its row of {@code pg_class}, as each truncation and {@code VACUUM FULL} does again
     */
    record Irregularity(long relation, long writer, boolean inStorage) {}

    /** By oid, those of these tables that still exist. */
    static Map<Long, Outline> of(SourceConnection link, List<SourceTable> tables) {
        Map<Long, Outline> outlines = new HashMap<>();
        link.query(
                        """
                        SELECT id, outline::text FROM unnest(?::bigint[], ?::text[], ?::text[]) known(id, schema, name),
                          @mirror@.outline(id::oid, schema, name) WHERE outline IS NOT NULL""",
                        row -> Map.entry(row.getLong(1), row.getString(2)),
                        Longs.toArray(tables.stream().map(SourceTable::oid).toList()),
                        tables.stream().map(SourceTable::namespace).toArray(String[]::new),
                        tables.stream().map(SourceTable::name).toArray(String[]::new))
                .forEach(
                        it -> outlines.put(it.getKey(), Json.parse(it.getValue().getBytes(UTF_8), Outline.class)));
        return outlines;
    }

    /** In what the known table would give wrong answers. */
    Optional<String> damage(SourceTable known) {
        Optional<String> inLayout = layout.damage(known);
        if (inLayout.isPresent()) {
            return inLayout;
        }
        if ((known.generationStamp() != 0 && generationStamp != known.generationStamp())
                || !spellings.entrySet().containsAll(known.spellings().entrySet())) {
            return Optional.of("its columns");
        }
        if (!files.keySet().equals(Set.copyOf(known.leaves()))) {
            return Optional.of("its partitions");
        }
        if (!ties.continues(known.ties())) {
            return Optional.of("how it is published");
        }
        return namesake.filter(oid -> oid != known.oid()).map(_ -> "its name");
    }

    /** @param wrote whether DDL whose notices are on their way wrote these parts, among which a stamp is negative */
    boolean mayBeRefreshedUnseen(SourceTable known, BiPredicate<Long, List<Long>> wrote) {
        return known.isMaterializedView()
                && !ties.continues(known.ties())
                && !wrote.test(known.oid(), List.of(-known.ties().published().getOrDefault(known.oid(), 0L)));
    }

    /**
     * The part of its {@link #damage} that cannot be the work of DDL whose notices are on their way.
     *
     * @param awaited the relations that those name
     * @param writers the transactions that have written notices
     * @param wrote whether that DDL wrote all these parts of a relation, whoever has written them since
     */
    Optional<String> unexplainedDamage(
            SourceTable known, Set<Long> awaited, Supplier<Set<Long>> writers, BiPredicate<Long, List<Long>> wrote) {
        if (irregularities.stream()
                .filter(it -> it.relation() == known.oid() || known.leaves().contains(it.relation()))
                .filter(it -> !writers.get().contains(it.writer()))
                .anyMatch(it -> !(it.inStorage() && wrote.test(it.relation(), STORAGE)))) {
            return Optional.of("where its rows are");
        }
        List<Long> numbers = Stream.concat(
                        known.columns().stream()
                                .filter(column -> !layout.keeps(column))
                                .map(SourceColumn::number),
                        IntStream.rangeClosed(known.lastColumnNumber() + 1, layout.lastColumnNumber())
                                .boxed())
                .filter(number -> Collections.disjoint(columnWriters.getOrDefault(number, List.of()), writers.get()))
                .map(Integer::longValue)
                .toList();
        List<Long> labels = Maps.difference(spellings, known.spellings()).entriesDiffering().keySet().stream()
                .filter(oid -> labelWriters.containsKey(oid) && !writers.get().contains(labelWriters.get(oid)))
                .toList();
        if (!wrote.test(known.oid(), numbers) || !wrote.test(Tripwires.SPELLINGS, labels)) {
            return Optional.of("its columns");
        }
        if (Maps.difference(ties.attached(), known.ties().attached()).entriesDiffering().values().stream()
                .anyMatch(attacher -> !writers.get().contains(attacher.leftValue()))) {
            return Optional.of("its partitions");
        }

        Set<Long> leaves = Set.copyOf(known.leaves());
        boolean mayMoveUnnamed = attached
                || detaching
                || known.partitions().stream().anyMatch(it -> !leaves.contains(it.oid()) && awaited.contains(it.oid()));
        return mayMoveUnnamed || awaited.containsAll(Sets.symmetricDifference(leaves, files.keySet()))
                ? Optional.empty()
                : Optional.of("its partitions");
    }

    /** Whether the definition of a known column has been written since. */
    boolean redefines(SourceTable known) {
        return known.columns().stream()
                .anyMatch(column -> !Objects.equals(stamps.get(column.number()), column.stamp()));
    }
}
