package io.tidewater.apply;

import static io.tidewater.apply.Family.NOTES;
import static io.tidewater.apply.Family.OWNER;
import static io.tidewater.apply.Family.PROJECTS;
import static io.tidewater.apply.Family.TASKS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.work.Limits;
import io.tidewater.base.Json;
import io.tidewater.base.Position;
import io.tidewater.table.access.Grantees;
import io.tidewater.table.access.RelationAccess;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.TableIndex;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The source's policies give tables their tenant runs before any query asks. Conditions are as PostgreSQL prints them. */
class PolicyIndexesTest {
    private static final String BY_SETTING = "(owner = (current_setting('app.tenant'::text))::integer)";
    private static final String BY_PROJECT =
            "(EXISTS ( SELECT\n   FROM public.projects p\n  WHERE (p.id = tasks.owner)))";

    private final TestMirror mirror = new TestMirror(Limits.forHeap(1 << 28, 1), Duration.ofMinutes(1), 3);
    private final Family family = new Family(Kind.BIGINT);

    @BeforeEach
    void load() {
        mirror.batches.define(family.tables());
        for (int table : List.of(PROJECTS, TASKS, NOTES)) {
            mirror.batches.publish(
                    List.of(),
                    List.of(family.write(
                            mirror.batches, table, Operation.INSERT, IntStream.range(0, 300), id -> id % 10)));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                BY_SETTING,
                "((current_setting('app.tenant'::text, true))::bigint = owner)",
                "((owner)::text = current_setting('app.tenant'::text))",
                "((owner)::character varying(20) = CURRENT_USER)",
                "(owner = ( SELECT auth.uid() AS uid))",
                "(( SELECT auth.uid() AS uid) = owner)",
                "((((auth.jwt() -> 'claims'::text) ->> 'org'::text))::integer = owner)",
                "(owner = (NULLIF(current_setting('app.tenant'::text, true), ''::text))::integer)",
                "(owner = ANY ((string_to_array(current_setting('app.tenants'::text), ','::text))::integer[]))",
                "(owner IN ( SELECT public.my_tenants() AS my_tenants))",
                "((body = 'open'::text) AND ((current_setting('app.role'::text) = 'admin'::text) OR (owner = public.tenant())))",
                "(owner IN ( SELECT m.owner\n   FROM public.notes m\n  WHERE (m.body = CURRENT_USER)))"
            })
    void aColumnThatIsComparedWithTheSessionOrItsMembershipsIsTheTenant(String condition) {
        protect(PROJECTS, condition);
        assertHasRunsByTenant(PROJECTS);
        assertThat(indexes(TASKS)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(EXISTS ( SELECT 1\n   FROM public.tasks\n  WHERE (notes.owner = tasks.id)))",
                "(owner IN ( SELECT t.id\n   FROM public.tasks t))",
                "(owner = ANY (ARRAY( SELECT tasks.id\n   FROM public.tasks)))"
            })
    void aPolicyThatAsksForAParentGoesOnByTheParentsPolicy(String condition) {
        protect(PROJECTS, BY_SETTING);
        protect(TASKS, BY_PROJECT);
        protect(NOTES, condition);
        assertHasRunsByTenant(TASKS);
        assertHasRunsByTenant(NOTES);
    }

    @Test
    void membershipsAreNoParentsThoughMostTenantsHaveOneMember() {
        mirror.batches.publish(
                List.of(),
                List.of(family.write(
                        mirror.batches, NOTES, Operation.INSERT, IntStream.range(300, 3000), id -> id * 4 / 5)));
        mirror.round();

        protect(PROJECTS, "(owner IN ( SELECT m.owner FROM public.notes m WHERE (m.body = CURRENT_USER)))");

        assertHasRunsByTenant(PROJECTS);
    }

    @Test
    void queriesThroughMembershipsGetRunsByTenantAndNotByUser() {
        for (int table : List.of(PROJECTS, NOTES)) {
            mirror.batches.publish(
                    List.of(),
                    List.of(family.write(
                            mirror.batches, table, Operation.INSERT, IntStream.range(300, 3000), id -> id / 3)));
        }
        mirror.round();

        IndexRequests.send(
                mirror.clock,
                mirror.objects,
                IndexRequest.want(PROJECTS, OWNER, List.of()).under(List.of(new Ancestor(NOTES, OWNER, Family.BODY))));
        mirror.round();

        assertThat(indexes(PROJECTS)).extracting(IndexDefinition::ancestors).containsExactly(List.of());
    }

    @Test
    void onePolicyMayGiveTheWholeWay() {
        protect(NOTES, """
                (EXISTS ( SELECT 1
                   FROM (public.tasks t
                     JOIN public.projects p ON ((p.id = t.owner)))
                  WHERE ((t.id = notes.owner) AND (p.owner = public.tenant()))))""");
        assertHasRunsByTenant(NOTES);
        assertHasRunsByTenant(TASKS);
        assertHasRunsByTenant(PROJECTS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "true",
                "(owner = 5)",
                "(made_at < now())",
                "(EXISTS ( SELECT\n   FROM public.tasks t\n  WHERE (t.owner = projects.id)))"
            })
    void aPolicyThatLeadsToNoTenantGivesNoIndex(String condition) {
        protect(TASKS, BY_PROJECT);
        protect(PROJECTS, condition);
        assertThat(indexes(PROJECTS)).isEmpty();
        assertThat(indexes(TASKS)).isEmpty();
    }

    @Test
    void anUnusedIndexStaysForAsLongAsItsPolicy() {
        protect(PROJECTS, BY_SETTING);
        mirror.clock.sleep(Duration.ofDays(8));
        mirror.round();
        assertHasRunsByTenant(PROJECTS);
        protect(PROJECTS, "true");
        assertThat(indexes(PROJECTS))
                .extracting(IndexDefinition::origin)
                .containsExactly(IndexDefinition.Origin.QUERIES);
        mirror.clock.sleep(Duration.ofDays(8));
        mirror.round();
        assertThat(indexes(PROJECTS)).isEmpty();
    }

    private void assertHasRunsByTenant(int table) {
        assertThat(indexes(table)).singleElement().satisfies(index -> {
            assertThat(index.origin()).isEqualTo(IndexDefinition.Origin.POLICY);
            assertThat(index.columnId()).isEqualTo(OWNER);
            assertThat(index.ancestors()).isEqualTo(Family.byTenant(table).ancestors());
            assertThat(index.heldColumns(family.table(table)))
                    .isEqualTo(family.table(table).columns());
            assertThat(mirror.state()
                            .table(table)
                            .index(index.id())
                            .uncovered(mirror.state().table(table)))
                    .isEmpty();
        });
    }

    private List<IndexDefinition> indexes(int table) {
        return mirror.state().table(table).indexes().values().stream()
                .map(TableIndex::definition)
                .toList();
    }

    private void protect(int table, String condition) {
        List<SourceView.Input> inputs = family.tables().stream()
                .filter(input -> input.id() == table || condition.contains("public." + input.name()))
                .map(input -> new SourceView.Input(
                        input.id(),
                        input.namespace(),
                        input.name(),
                        input.columns().stream()
                                .map(column -> new SourceView.InputColumn(column.id(), column.name(), true))
                                .toList(),
                        false))
                .toList();
        Grantees all = Grantees.of(Grantees.PUBLIC);
        var definition = new SourceView.Definition(
                Optional.of(condition), Optional.empty(), inputs, List.of(), Optional.empty());
        var access = new RelationAccess(
                1,
                10,
                all,
                Map.of(),
                false,
                true,
                false,
                List.of(new RelationAccess.Policy("tenant", true, all, Optional.of(definition), "1")));
        Attributes entry = Attributes.of(
                Map.of(SourceAccess.TOPIC + "." + SourceAccess.Kind.RELATION.entry(table), Json.text(access)));
        mirror.batches.publish(
                List.of(new SchemaChange.OfDatabase(
                        new Position(mirror.batches.last().through().value() + 1),
                        new AttributeChange(entry, Optional.of(List.of())))),
                List.of());
        mirror.round();
    }
}
