package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.testkit.corpus.Answer;
import io.tidewater.testkit.corpus.Probe;
import io.tidewater.testkit.tenants.Tenant;
import io.tidewater.testkit.tenants.TenantQueries;
import java.sql.Connection;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** A {@link DuckDbMirror} as a tenant sees it. It asks PostgreSQL about views, policies and privileges. */
final class SecuredCatalog implements Catalog, Execution {
    private final Connection postgres;
    private final DuckDbMirror mirror;
    private final Tenant tenant;
    private final Map<String, List<List<String>>> asked = new HashMap<>();

    /** @param postgres as a superuser, with an empty search path */
    SecuredCatalog(Connection postgres, DuckDbMirror mirror, Tenant tenant) {
        this.postgres = postgres;
        this.mirror = mirror;
        this.tenant = tenant;
    }

    Translation translate(String sql) {
        return Translator.translate(sql, List.of(), ZoneOffset.UTC, this);
    }

    /** It must be the same whether scans drop all the rows that they may, or deliver hidden ones where they may. */
    Answer answer(String sql) {
        Answer answer = mirror.answer(sql, ZoneOffset.UTC, this, this, ScanSql.Form.CLOSED_AND_WIDE);
        assertThat(TenantQueries.essence(mirror.answer(sql, ZoneOffset.UTC, this, this, ScanSql.Form.CLOSED)))
                .as("%s with scans that narrow each other", sql)
                .isEqualTo(TenantQueries.essence(answer));
        return answer;
    }

    @Override
    public Optional<Relation> relation(String schema, String name) {
        return mirror.table(name)
                .or(() -> rows("""
                SELECT pg_get_viewdef(oid), coalesce('security_invoker=true' = ANY (reloptions), false), coalesce('security_barrier=true' = ANY (reloptions), false)
                FROM pg_class WHERE relname = '%s'""", name).stream()
                        .findFirst()
                        .map(view -> new Relation.SourceView(
                                "public",
                                name,
                                view.getFirst(),
                                columns(name).stream()
                                        .map(column ->
                                                new ResultColumn(column.getFirst(), SqlType.parse(column.get(1)), -1))
                                        .toList(),
                                everything(),
                                List.of(),
                                view.get(1).equals("t"),
                                view.get(2).equals("t"))));
    }

    @Override
    public Actor ownerOf(Relation.SourceView view) {
        return new Actor.Role(
                0,
                rows("SELECT relowner::regrole FROM pg_class WHERE relname = '%s'", view.name())
                        .getFirst()
                        .getFirst());
    }

    @Override
    public Optional<RowSecurity> rowSecurity(Relation.Table table, Actor actor) {
        String role = nameOf(actor);
        List<RowSecurity.Policy> policies = rows("""
                SELECT policyname, permissive, qual FROM pg_policies WHERE tablename = '%s' AND cmd IN ('ALL', 'SELECT')
                  AND EXISTS (SELECT FROM unnest(roles) r WHERE CASE r WHEN 'public' THEN true ELSE pg_has_role('%s', r, 'USAGE') END)""", table.name(), role).stream()
                .map(policy -> new RowSecurity.Policy(
                        policy.getFirst(),
                        policy.get(1).equals("PERMISSIVE"),
                        policy.get(2),
                        bound(table.name()),
                        everything(),
                        List.of()))
                .toList();
        return rows("""
                SELECT 1 FROM pg_class, pg_roles r WHERE relname = '%s' AND rolname = '%s' AND relrowsecurity AND NOT rolbypassrls
                  AND (relforcerowsecurity OR NOT pg_has_role(r.oid, relowner, 'USAGE'))""", table.name(), role).stream()
                .findFirst()
                .map(_ -> new RowSecurity(new Actor.Role(0, role), policies));
    }

    @Override
    public Set<String> closedColumns(Relation relation, Actor actor) {
        List<List<String>> closed = rows(
                "SELECT attname FROM pg_attribute WHERE attrelid = 'public.%s'::regclass AND attnum > 0 AND NOT has_column_privilege('%s', attrelid, attnum, 'SELECT')",
                relation.name(), nameOf(actor));
        if (closed.size() == columns(relation.name()).size()) {
            throw new PgException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied");
        }
        return closed.stream().map(List::getFirst).collect(Collectors.toSet());
    }

    @Override
    public boolean appliesPolicies() {
        return !"off".equals(tenant.settings().get("row_security"));
    }

    @Override
    public boolean appliesFilters(Relation.Table table) {
        return true;
    }

    @Override
    public List<CatalogFunction> functions(String name) {
        return switch (name) {
            case "current_user" -> List.of(new CatalogFunction.Hosted(List.of(), SqlType.parse("name")));
            case "version" -> List.of(new CatalogFunction.Hosted(List.of(), SqlType.TEXT));
            case "current_setting" ->
                List.of(
                        new CatalogFunction.Hosted(List.of(SqlType.TEXT), SqlType.TEXT),
                        new CatalogFunction.Hosted(List.of(SqlType.TEXT, SqlType.BOOL), SqlType.TEXT));
            default -> List.of();
        };
    }

    @Override
    public String call(String function, List<String> arguments) {
        return arguments.isEmpty() ? tenant.role() : tenant.settings().get(arguments.getFirst());
    }

    @Override
    public String parameter(int index) {
        throw new IndexOutOfBoundsException(index);
    }

    @Override
    public long transactionTime() {
        return FixedExecution.NOW;
    }

    @Override
    public long statementTime() {
        return FixedExecution.NOW;
    }

    private String nameOf(Actor actor) {
        return actor instanceof Actor.Role role ? role.name() : tenant.role();
    }

    private List<Relation.Bound> everything() {
        return rows(
                        "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p', 'v')")
                .stream()
                .map(row -> bound(row.getFirst()))
                .toList();
    }

    private Relation.Bound bound(String relation) {
        var name = new Relation.Name("public", relation);
        return new Relation.Bound(
                name,
                name,
                columns(relation).stream()
                        .map(column -> new Relation.BoundColumn(column.getFirst(), Optional.of(column.getFirst())))
                        .toList());
    }

    private List<List<String>> columns(String relation) {
        return rows(
                "SELECT attname, atttypid::regtype FROM pg_attribute WHERE attrelid = 'public.%s'::regclass AND attnum > 0 ORDER BY attnum",
                relation);
    }

    @SuppressWarnings("AnnotateFormatMethod") // A test's helper.
    private List<List<String>> rows(String query, Object... names) {
        return asked.computeIfAbsent(
                query.formatted(names), sql -> ((Answer.Table) Answer.of(postgres, Probe.of(sql))).rows());
    }
}
