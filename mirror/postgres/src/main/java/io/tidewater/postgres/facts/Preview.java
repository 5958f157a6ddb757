package io.tidewater.postgres.facts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import io.tidewater.base.Json;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.schema.FunctionChange;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.SourceTable;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourcePreview;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Describes a database as capture would, in the open transaction of an installation that is never committed. */
public final class Preview {
    /** Printing locks what is printed, so each statement is rolled back. */
    private static final int IN_ONE_STATEMENT = 32;

    private record View(long oid, SourceView.Heading heading, Optional<SourceView.Definition> definition) {}

    private final SourceConnection link;

    private Preview(SourceConnection link) {
        this.link = link;
    }

    public static SourcePreview of(SourceDatabase database, SourceConnection link) {
        link.run("SET LOCAL lock_timeout = '10s'; SET LOCAL search_path = pg_catalog, pg_temp; SAVEPOINT preview");
        var preview = new Preview(link);
        Attributes facts = Attributes.NONE;
        try (var links = new SourceConnections(database)) {
            var changes = new CatalogChanges(links);
            for (Fact fact : List.of(
                    new DefaultSettings(changes, database.url()),
                    PolledFact.names(changes),
                    PolledFact.routines(changes),
                    PolledFact.domainTypes(changes),
                    new UsedCollations(changes, links, Attributes.NONE))) {
                facts = facts.withTopic(fact.topic(), fact.read(link));
            }
        }
        return new SourcePreview(
                preview.tables(),
                facts.withTopic(SourceView.TOPIC, preview.views()).withTopic(SourceFunction.TOPIC, preview.functions()),
                preview.policies());
    }

    private List<TableSchema> tables() {
        List<TableSchema> tables = new ArrayList<>();
        each(
                        "SELECT oid::bigint FROM pg_class WHERE relkind IN ('r', 'p', 'm') AND oid >= 16384 AND NOT relispartition",
                        // Each policy is judged by itself, and not as part of what reads its table.
                        "SELECT @mirror@.describe(id)::jsonb #- '{attributes,restricted}' FROM unnest(?::bigint[]::oid[]) id",
                        SourceTable.class)
                .forEach(table -> tables.add(MirroredTable.create(tables.size() + 1, table, true, Set.of())
                        .schema()));
        return tables;
    }

    private Attributes views() {
        Map<String, String> views = new HashMap<>();
        each(
                        "SELECT oid::bigint FROM pg_class WHERE CASE WHEN relkind = 'v' AND oid >= 16384 THEN @mirror@.mirrors_view(oid) END",
                        """
                        SELECT json_build_object('oid', id::bigint, 'heading', heading, 'definition', @mirror@.view_definition(id))
                        FROM unnest(?::bigint[]::oid[]) id, @mirror@.view_heading(id) heading WHERE heading IS NOT NULL""",
                        View.class)
                .forEach(view -> views.put(
                        Long.toString(view.oid),
                        Json.text(new SourceView(0, view.oid, view.heading, view.definition))));
        return Attributes.of(views);
    }

    private Attributes functions() {
        Map<String, String> functions = new HashMap<>();
        each(
                        "SELECT id::bigint FROM @mirror@.own_functions()",
                        "SELECT * FROM @mirror@.function_changes(?::bigint[]::oid[], 'printed')",
                        FunctionChange.class)
                .forEach(change -> change.function()
                        .ifPresent(function -> functions.put(Long.toString(function.oid()), Json.text(function))));
        return Attributes.of(functions);
    }

    private List<SourcePreview.Policy> policies() {
        return each(
                "SELECT id::bigint FROM @mirror@.read_policies() WHERE @mirror@.obstacle(relation) IS NULL",
                """
                SELECT json_build_object('name', polname, 'table', polrelid::bigint, 'condition', @mirror@.policy_definition(oid, md5(polqual::text)))
                FROM pg_policy WHERE oid = ANY (?::bigint[]::oid[])""",
                SourcePreview.Policy.class);
    }

    /** @param description takes an array of the oids */
    private <T> List<T> each(String oids, String description, Class<T> type) {
        List<T> all = new ArrayList<>();
        for (List<Long> some : Iterables.partition(link.query(oids, row -> row.getLong(1)), IN_ONE_STATEMENT)) {
            all.addAll(link.query(
                    "WITH found(value) AS MATERIALIZED (%s) SELECT value::text FROM found WHERE value IS NOT NULL AND @mirror@.is_convertible(value::text)"
                            .formatted(description),
                    row -> Json.parse(row.getString(1).getBytes(UTF_8), type),
                    (Object) some.stream().mapToLong(Long::longValue).toArray()));
            link.run("ROLLBACK TO preview");
        }
        return all;
    }
}
