package io.tidewater.query.system;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tidewater.dialect.Relation;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.table.access.Rights;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.PartitionNumbers;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TablePartition;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A partition of a mirrored table, whose rows are those of the table within its bounds.
 *
 * @param family all the table's partitions, by their oids at the source
 */
record MirroredPartition(
        TableSchema table, TablePartition source, Map<Long, TablePartition> family, Attributes database) {
    /** Between the ids of generated columns and those of policies. */
    private static final long FIRST_OID = 9L << 28;

    private static final long OIDS = 1L << 28;

    static Map<QualifiedName, MirroredPartition> byName(List<TableSchema> tables, Attributes database) {
        Map<QualifiedName, MirroredPartition> all = new LinkedHashMap<>();
        for (TableSchema table : tables) {
            Map<Long, TablePartition> family = Maps.uniqueIndex(
                    SourceView.oidOf(table)
                            .map(oid -> TablePartition.of(database, oid))
                            .orElse(List.of()),
                    TablePartition::oid);
            family.values()
                    .forEach(each -> all.put(
                            new QualifiedName(each.namespace(), each.name()),
                            new MirroredPartition(table, each, family, database)));
        }
        return all;
    }

    long oid() {
        return FIRST_OID + source.oid() % OIDS;
    }

    /** By its own numbers. */
    NavigableMap<Integer, CatalogColumn> columns() {
        PartitionNumbers own = PartitionNumbers.of(database, source.oid());
        NavigableMap<Integer, CatalogColumn> columns = new TreeMap<>();
        CatalogColumn.of(table).forEach((number, column) -> columns.put(own.ofColumn(number), column));
        return columns;
    }

    /** The columns that its parent is partitioned by, by the parent's numbers. */
    List<Integer> keyOfParent() {
        return source.columns().stream()
                .map(PartitionNumbers.of(database, source.parent())::ofColumn)
                .toList();
    }

    /** Itself, and then each partition that it is part of. */
    List<MirroredPartition> line() {
        List<MirroredPartition> line = new ArrayList<>();
        for (TablePartition level = source; level != null; level = family.get(level.parent())) {
            line.add(new MirroredPartition(table, level, family, database));
        }
        return line;
    }

    /** At the source a partition has privileges and policies of its own, which are not mirrored. */
    boolean isOpenTo(Rights rights) {
        return !rights.goesBySource(Rights.Target.of(table));
    }

    Relation.Partition relation(boolean open) {
        if (!open) {
            throw refusal("its own privileges and policies are not mirrored");
        } else if (source.ownOrder()) {
            throw refusal("its columns are in another order than its table's");
        }
        return new Relation.Partition(
                new Relation.Name(table.namespace(), table.name()), source.namespace(), condition(), source.leaf());
    }

    /** An expression for the id of the partition that holds a row of the table. */
    static String oidOfRow(TableSchema table, List<MirroredPartition> all) {
        return all.stream()
                .filter(each -> each.table.id() == table.id() && each.source.leaf())
                .map(leaf -> " WHEN %s THEN %d".formatted(leaf.condition(), leaf.oid()))
                .collect(Collectors.joining("", "CASE WHEN false THEN 0", " END"));
    }

    private String condition() {
        return line().stream().map(level -> "(" + condition(level.source) + ")").collect(Collectors.joining(" AND "));
    }

    private String condition(TablePartition level) {
        String bound = level.bound().orElseThrow(() -> refusal("it is chosen by more than plain, mirrored columns"));
        TokenCursor tokens = TokenCursor.of(bound);
        if (tokens.acceptKeyword("default")) {
            return Stream.concat(
                            Stream.of("false"),
                            family.values().stream()
                                    .filter(other -> other.parent() == level.parent() && other.oid() != level.oid())
                                    .map(this::condition))
                    .collect(Collectors.joining(" OR ", "(", ") IS NOT TRUE"));
        }
        tokens.expectKeywords("for", "values");
        List<String> columns = Lists.transform(CatalogRows.names(table, level.columns()), Quoting::identifier);
        Collection<CatalogColumn> key = Maps.filterKeys(CatalogColumn.of(table), level.columns()::contains)
                .values();
        if (tokens.acceptKeyword("in")) {
            List<String> values = literals(tokens);
            return byBytes(columns.getFirst(), key) + " IN " + row(values)
                    + (values.contains("NULL") ? " OR " + columns.getFirst() + " IS NULL" : "");
        } else if (!tokens.acceptKeyword("from")) {
            throw refusal("it is chosen by a hash");
        } else if (key.stream().anyMatch(column -> column.type().isCollatable())) {
            throw refusal("it is chosen by a range of text");
        }
        String from = atLeast(columns, literals(tokens));
        tokens.expectKeyword("to");
        return row(columns) + " IS NOT NULL AND " + from + " AND NOT " + atLeast(columns, literals(tokens));
    }

    /** A key that has its bounds here compares texts by their bytes, though its column may not. */
    private static String byBytes(String name, Collection<CatalogColumn> key) {
        CatalogColumn column = key.iterator().next();
        return name
                + (column.type().isCitext() ? "::pg_catalog.text" : "")
                + (column.collation() == TypeRows.collation(column.type()) ? "" : " COLLATE pg_catalog.\"C\"");
    }

    /** Nothing counts after a MINVALUE or MAXVALUE. */
    private static String atLeast(List<String> columns, List<String> end) {
        List<String> finite =
                end.stream().takeWhile(value -> !value.matches("M(IN|AX)VALUE")).toList();
        boolean inclusive = !end.getLast().equals("MAXVALUE");
        return finite.isEmpty()
                ? Boolean.toString(inclusive)
                : row(columns.subList(0, finite.size())) + (inclusive ? " >= " : " > ") + row(finite);
    }

    private static List<String> literals(TokenCursor tokens) {
        return tokens.parenthesized(tokens::next).stream()
                .map(token -> tokens.sql().substring(token.start(), token.end()))
                .toList();
    }

    private static String row(List<String> values) {
        return "(" + String.join(", ", values) + ")";
    }

    private PgException refusal(String reason) {
        return new PgException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "partition \"%s\" cannot be read here: %s".formatted(source.name(), reason))
                .withHint("Read the table " + new QualifiedName(table.namespace(), table.name()).printed() + ".");
    }
}
