package io.tidewater.query.system;

import static java.util.stream.Collectors.joining;

import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.table.schema.ForeignKey;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes the source's foreign keys among some tables. Tools learn their joins from them. */
final class ForeignKeyRows {
    /** After the ids of schemas and types. */
    private static final long FIRST_OID = 0x7000_0000L;

    private static final int OIDS_PER_TABLE = 256;
    private static final Map<Character, String> ACTIONS =
            Map.of('a', "NO ACTION", 'r', "RESTRICT", 'c', "CASCADE", 'n', "SET NULL", 'd', "SET DEFAULT");

    private record Link(long oid, TableSchema from, ForeignKey key, TableSchema to) {
        boolean isToPrimaryKey() {
            return Set.copyOf(to.keyColumnIds()).equals(Set.copyOf(key.targetColumnIds()));
        }
    }

    private final List<Link> links = new ArrayList<>();
    private final RelationNamespace namespace;
    private final SearchPath path;
    private final Supplier<KeyNames> keyNames;

    /** A key with an end outside these tables, or on a column that is not shown, is left out. */
    ForeignKeyRows(
            RelationNamespace namespace,
            List<TableSchema> tables,
            BiPredicate<TableSchema, List<Integer>> showsColumns,
            SearchPath path,
            Supplier<KeyNames> keyNames) {
        this.keyNames = keyNames;
        this.namespace = namespace;
        this.path = path;
        Set<Integer> ids = new HashSet<>(tables.stream().map(TableSchema::id).toList());
        for (TableSchema from : tables) {
            List<ForeignKey> keys = keysOf(namespace, from);
            for (int i = 0; i < Math.min(keys.size(), OIDS_PER_TABLE); i++) {
                ForeignKey key = keys.get(i);
                long oid = FIRST_OID + (long) from.id() * OIDS_PER_TABLE + i;
                namespace
                        .views()
                        .table(key.target())
                        .filter(to -> ids.contains(to.id())
                                && showsColumns.test(from, key.columnIds())
                                && showsColumns.test(to, key.targetColumnIds()))
                        .ifPresent(to -> links.add(new Link(oid, from, key, to)));
            }
        }
    }

    static List<ForeignKey> keysOf(RelationNamespace namespace, TableSchema table) {
        return SourceView.oidOf(table)
                .filter(_ -> !table.isSharded())
                .map(oid -> ForeignKey.of(namespace.database(), oid))
                .orElse(List.of());
    }

    /** PostgreSQL enforces them by triggers, and psql looks for them only on a table that has some. */
    Set<Long> tableOids() {
        return links.stream()
                .flatMap(link -> Stream.of(link.from, link.to))
                .map(CatalogRows.Part.TABLE::oid)
                .collect(Collectors.toSet());
    }

    /** A sentence for each key that needs a unique index which is not mirrored. */
    Stream<String> leftOutOfDumps() {
        return links.stream()
                .filter(link -> !link.isToPrimaryKey())
                .map(link -> "dumps leave out the foreign key %s of %s, since they lack its unique index"
                        .formatted(
                                Quoting.identifierIfNeeded(link.key.name()),
                                new QualifiedName(link.from.namespace(), link.from.name()).printed()));
    }

    void addConstraints(boolean forDump, SystemRows out) {
        for (Link link : links) {
            if (forDump && !link.isToPrimaryKey()) {
                continue;
            }
            ForeignKey key = link.key;
            out.add()
                    .with("oid", link.oid)
                    .with("conname", key.name())
                    .with("connamespace", CatalogRows.schemaOid(link.from.namespace()))
                    .with("contype", "f")
                    .with("condeferrable", key.deferrable())
                    .with("condeferred", key.deferred())
                    .with("convalidated", key.validated())
                    .with("conrelid", CatalogRows.Part.TABLE.oid(link.from.id()))
                    // Other unique indexes are not mirrored, and drivers pass over a key that has none.
                    .with("conindid", link.to.hasRowId() ? 0 : CatalogRows.Part.INDEX.oid(link.to.id()))
                    .with("confrelid", CatalogRows.Part.TABLE.oid(link.to.id()))
                    .with("confupdtype", key.onUpdate())
                    .with("confdeltype", key.onDelete())
                    .with("confmatchtype", key.match())
                    .with("conkey", key.columnIds())
                    .with("confkey", key.targetColumnIds());
        }
    }

    void addColumns(SystemRows out) {
        for (Link link : links) {
            ForeignKey key = link.key;
            List<String> columns = CatalogRows.names(link.from, key.columnIds());
            List<String> targets = CatalogRows.names(link.to, key.targetColumnIds());
            boolean toPrimaryKey = link.isToPrimaryKey();
            for (int i = 0; i < columns.size(); i++) {
                out.add()
                        .with("schema_name", link.from.namespace())
                        .with("table_name", link.from.name())
                        .with("key_name", key.name())
                        .with("constraint_oid", link.oid)
                        .with("ordinal", i + 1)
                        .with("column_name", columns.get(i))
                        .with("target_schema", link.to.namespace())
                        .with("target_table", link.to.name())
                        .with("target_key", toPrimaryKey ? keyNames.get().of(link.to) : null)
                        .with("target_column", targets.get(i))
                        .with(
                                "target_ordinal",
                                1
                                        + (toPrimaryKey
                                                ? link.to
                                                        .keyColumnIds()
                                                        .indexOf(key.targetColumnIds()
                                                                .get(i))
                                                : i))
                        .with("match_option", key.match() == 'f' ? "FULL" : "NONE")
                        .with("update_rule", ACTIONS.get(key.onUpdate()))
                        .with("delete_rule", ACTIONS.get(key.onDelete()))
                        .with("is_deferrable", key.deferrable() ? "YES" : "NO")
                        .with("initially_deferred", key.deferred() ? "YES" : "NO")
                        .with("constraint_definition", definition(link, columns, targets));
            }
        }
    }

    private String definition(Link link, List<String> columns, List<String> targets) {
        ForeignKey key = link.key;
        boolean visible = namespace
                .schemaOf(link.to.name(), path)
                .filter(link.to.namespace()::equals)
                .isPresent();
        return "FOREIGN KEY " + list(columns) + " REFERENCES "
                + (visible ? "" : Quoting.identifierIfNeeded(link.to.namespace()) + ".")
                + Quoting.identifierIfNeeded(link.to.name()) + list(targets)
                + (key.match() == 'f' ? " MATCH FULL" : "")
                + (key.onUpdate() == 'a' ? "" : " ON UPDATE " + ACTIONS.get(key.onUpdate()))
                + (key.onDelete() == 'a' ? "" : " ON DELETE " + ACTIONS.get(key.onDelete()))
                + (key.deferrable() ? " DEFERRABLE" : "")
                + (key.deferred() ? " INITIALLY DEFERRED" : "")
                + (key.validated() ? "" : " NOT VALID");
    }

    static String list(List<String> columns) {
        return columns.stream().map(Quoting::identifierIfNeeded).collect(joining(", ", "(", ")"));
    }
}
