package io.tidewater.postgres.schema;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.GeneratedColumn;
import io.tidewater.table.schema.SourceFunction;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Judges when the values of a stored generated column that the log lacks may no longer be those of its expression. */
public final class StoredGenerations {
    private static final List<PgType> INTEGERS = List.of(PgType.INT2, PgType.INT4, PgType.INT8);

    private StoredGenerations() {}

    public static List<GeneratedColumn> of(SourceTable table) {
        return GeneratedColumn.of(table.attributes()).stream()
                .filter(GeneratedColumn::needsCheck)
                .toList();
    }

    /**
     * The ids of those that must be checked after DDL. One that was just added has been computed for every row.
     *
     * @param rewritten the names of the columns that got values by more than a cast
     */
    public static Set<Integer> doubtedAfter(SourceTable before, SourceTable now, Set<String> rewritten) {
        List<GeneratedColumn> known = of(before);
        return of(now).stream()
                .filter(column -> column.id() <= before.lastColumnNumber())
                .filter(column -> rewritten.contains(column.name())
                        || known.stream()
                                .noneMatch(old -> old.id() == column.id()
                                        && roundsAlike(
                                                old.stored().orElseThrow(),
                                                column.stored().orElseThrow())))
                .map(GeneratedColumn::id)
                .collect(Collectors.toSet());
    }

    /** Replacing a function leaves the values that it has given. */
    static void checkAfterFunctionsChanged(MirrorCatalog catalog, Attributes before) {
        Supplier<List<SourceFunction>> then = Suppliers.memoize(() -> SourceFunction.all(before));
        Supplier<List<SourceFunction>> now = Suppliers.memoize(() -> SourceFunction.all(catalog.database()));
        for (MirroredTable table : catalog.tables()) {
            Set<Integer> columns = of(table.source()).stream()
                    .filter(column -> !column.calls().isEmpty()
                            && !reached(column, then.get()).equals(reached(column, now.get())))
                    .map(GeneratedColumn::id)
                    .collect(Collectors.toSet());
            if (!columns.isEmpty()) {
                catalog.check(table, columns);
            }
        }
    }

    /** By oid, what decides the values of the functions that a column may call, itself or through others. */
    private static Map<Long, List<?>> reached(GeneratedColumn column, List<SourceFunction> all) {
        Map<Long, List<?>> reached = new HashMap<>();
        Deque<SourceFunction> next = new ArrayDeque<>(called(column.calls(), "", all));
        while (!next.isEmpty()) {
            SourceFunction function = next.pop();
            if (reached.put(
                            function.oid(),
                            List.of(function.namespace(), function.name(), function.sql(), function.body()))
                    == null) {
                function.body()
                        .ifPresent(body -> next.addAll(called(
                                body.definition().calls(),
                                body.quoted() ? body.definition().query().orElse("") : "",
                                all)));
            }
        }
        return reached;
    }

    private static List<SourceFunction> called(
            List<SourceFunction.Ref> bound, String quoted, List<SourceFunction> all) {
        String text = Ascii.toLowerCase(quoted).replace("\"\"", "\"");
        return all.stream()
                .filter(function -> bound.stream().anyMatch(ref -> ref.oid() == function.oid())
                        || text.contains(Ascii.toLowerCase(function.name())))
                .toList();
    }

    /** Whether the rows of a table that becomes a partition need no check for the sake of its new parent. */
    public static boolean vouchesFor(MirroredTable partition, MirroredTable parent) {
        Set<String> sound = of(partition.source()).stream()
                .filter(column -> !partition.doubts().differing().contains(column.id()))
                .map(GeneratedColumn::name)
                .collect(Collectors.toSet());
        return of(parent.source()).stream().map(GeneratedColumn::name).allMatch(sound::contains);
    }

    /** A longer varchar does not, since the shorter one has cut off spaces. */
    private static boolean roundsAlike(GeneratedColumn.Stored from, GeneratedColumn.Stored to) {
        DataType before = dataType(from);
        DataType after = dataType(to);
        return from.equals(to)
                || (INTEGERS.contains(before.base()) && INTEGERS.contains(after.base()))
                || (before.base() == PgType.NUMERIC
                        && after.base() == PgType.NUMERIC
                        && Math.min(from.typmod(), to.typmod()) >= 0
                        && before.scale() == after.scale());
    }

    private static DataType dataType(GeneratedColumn.Stored stored) {
        return new DataType(PgType.byOid((int) stored.type()).orElse(PgType.UNKNOWN), stored.typmod());
    }
}
