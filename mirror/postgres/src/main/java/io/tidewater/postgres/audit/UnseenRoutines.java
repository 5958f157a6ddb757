package io.tidewater.postgres.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import io.tidewater.base.Json;
import io.tidewater.postgres.copy.Copier;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.schema.FunctionChange;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.Notice;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceRoutine;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The part of {@link UnseenDdl} for functions, operators and casts. */
final class UnseenRoutines {
    /** What stands for them in {@link Tripwires}, and in the receipts of functions' notices. */
    static final long KEY = 4;

    /** @param types those of its arguments, as they were declared */
    private record Outline(long oid, long stamp, String namespace, String name, List<String> types) {
        /** A table's row type goes by its oid, so its name does not count. */
        boolean hasNamesOf(SourceFunction known) {
            return known.namespace().equals(namespace)
                    && known.name().equals(name)
                    && known.declaration().stream()
                            .flatMap(it -> Streams.zip(
                                    it.arguments().stream().map(SourceFunction.Argument::type),
                                    types.stream(),
                                    (then, now) ->
                                            then.relation() != 0 || then.name().equals(now)))
                            .allMatch(Boolean::booleanValue);
        }
    }

    private final MirrorCatalog catalog;
    private final Receipts receipts;
    private final Copier.Requests requests;

    /** The places of the notices that must come before the mirror can be compared with the source in full. */
    private Collection<Long> awaited = List.of();

    UnseenRoutines(MirrorCatalog catalog, Receipts receipts, Copier.Requests requests) {
        this.catalog = catalog;
        this.receipts = receipts;
        this.requests = requests;
    }

    /** Takes up a check that had to wait. */
    void resume(long endOfCommit) {
        if (!awaited.isEmpty() && awaited.stream().noneMatch(place -> receipts.isAwaited(place, endOfCommit))) {
            checkFunctions(endOfCommit);
        }
    }

    void check(long endOfCommit) {
        checkOperatorsAndCasts(endOfCommit);
        checkFunctions(endOfCommit);
    }

    /** Listing one early only refuses its uses early. */
    private void checkOperatorsAndCasts(long endOfCommit) {
        Map<String, List<SourceRoutine>> known = SourceRoutine.byName(catalog.database());
        Map<String, List<SourceRoutine>> now = new HashMap<>();
        receipts.link()
                .query(
                        "SELECT * FROM @mirror@.routines() WHERE @mirror@.is_convertible(overloads)",
                        row -> Map.entry(
                                row.getString(1),
                                List.of(Json.parse(row.getString(2).getBytes(UTF_8), SourceRoutine[].class))))
                .forEach(entry -> now.put(entry.getKey(), entry.getValue()));
        if (!now.entrySet().stream()
                .allMatch(each -> known.getOrDefault(each.getKey(), List.of()).containsAll(each.getValue()))) {
            // The place stands for the writer, which is not known.
            catalog.learn(new Notice.Learned(SourceRoutine.NEW.of(endOfCommit), SourceRoutine.attributes(now)));
            requests.supersedeRoutinesOf(endOfCommit);
        }
    }

    private void checkFunctions(long endOfCommit) {
        Map<Long, Outline> now = Maps.uniqueIndex(
                receipts.link()
                        .query(
                                """
                                SELECT id::bigint, stamp, schema, proname, types FROM @mirror@.own_functions() JOIN pg_proc p ON p.oid = id,
                                  LATERAL (SELECT ARRAY(SELECT format_type(unnest(coalesce(proallargtypes, proargtypes::oid[])), NULL))) t(types)
                                WHERE @mirror@.is_convertible(concat(schema, proname, types))""",
                                row -> new Outline(
                                        row.getLong(1),
                                        row.getLong(2),
                                        row.getString(3),
                                        row.getString(4),
                                        List.of((String[]) row.getArray(5).getArray()))),
                Outline::oid);
        // After the outlines, so that it has the notices of all DDL that they show.
        awaited = receipts.awaited(endOfCommit).get(KEY);
        // A grant writes a function's row too, and its notice names none.
        Set<Long> writers = Set.copyOf(receipts.link()
                .query(
                        "SELECT DISTINCT id::text::bigint FROM @mirror@.receipts, unnest(ARRAY[xid(writer), subtransaction]) id WHERE id IS NOT NULL",
                        row -> row.getLong(1)));
        Map<Long, SourceFunction> known = Maps.uniqueIndex(SourceFunction.all(catalog.database()), SourceFunction::oid);
        List<Long> stale = Sets.union(now.keySet(), known.keySet()).stream()
                .filter(oid -> isStale(known.get(oid), now.get(oid), writers))
                .toList();
        if (!stale.isEmpty()) {
            doubt(stale);
        }
    }

    /** A notice that is on its way may explain a drop or another name, but no row that a transaction without notices wrote. */
    private boolean isStale(@Nullable SourceFunction known, @Nullable Outline now, Set<Long> writers) {
        if (now != null && !writers.contains(now.stamp()) && (known == null || known.stamp() != now.stamp())) {
            return true;
        }
        return awaited.isEmpty() && (known == null || now == null || !now.hasNamesOf(known));
    }

    /** The source's catalog is ahead of the stream, so what it says is only good for making calls wait. */
    private void doubt(List<Long> oids) {
        List<FunctionChange> changes = receipts.link()
                .query(
                        "SELECT change::text FROM @mirror@.function_changes(?::bigint[]::oid[], 'unread') change",
                        row -> Json.parse(row.getString(1).getBytes(UTF_8), FunctionChange.class),
                        (Object) Longs.toArray(oids));
        var _ = FunctionChange.apply(
                changes.stream()
                        .map(change -> change.unproven(catalog.database()))
                        .toList(),
                catalog);
        oids.forEach(requests::announceFunction);
    }
}
