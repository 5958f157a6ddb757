package io.tidewater.query.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Json;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MirroredViewsTest {
    private static final String QUERY = "SELECT name FROM public.t";
    private static final SourceView.Input INPUT = new SourceView.Input(
            7,
            "public",
            "t",
            List.of(new SourceView.InputColumn(1, "id", false), new SourceView.InputColumn(2, "name", true)),
            false);
    private static final SourceView VIEW = new SourceView(
            2,
            8,
            new SourceView.Heading(
                    "public", "v", List.of(new SourceView.Output("name", "text", -1)), false, false, false, true),
            Optional.of(new SourceView.Definition(
                    Optional.of(QUERY), Optional.empty(), List.of(INPUT), List.of(), Optional.empty())));

    @Test
    void aQueryIsNotShownWithNamesThatARenameHasOutdated() {
        assertThat(shown("t", "id", "name")).contains(QUERY);
        assertThat(shown("t", "unused", "name")).contains(QUERY);
        assertThat(shown("t", "id", "title")).isEmpty();
        assertThat(shown("u", "id", "name")).isEmpty();
    }

    @Test
    void aViewIsNotBoundToANameThatAnotherRelationHasToo() {
        TableSchema table = table(7, "t", "id", "name");
        SourceView inner = view(7, "t");
        assertThat(new MirroredViews(List.of(table, table(9, "u", "id", "name")), database(view(10, "w")))
                        .relation(VIEW)
                        .inputs())
                .extracting(input -> input.now().name())
                .containsExactly("t");

        assertThat(List.of(
                        new MirroredViews(List.of(table, table(9, "t", "id", "name")), Attributes.NONE),
                        new MirroredViews(List.of(table(9, "t", "id", "name")), database(inner)),
                        new MirroredViews(List.of(), database(inner, view(9, "t")))))
                .allSatisfy(views -> assertThatThrownBy(() -> views.relation(VIEW))
                        .isInstanceOfSatisfying(
                                PgException.class,
                                e -> assertThat(e.state()).isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE)));
    }

    private static Optional<String> shown(String table, String first, String second) {
        return new MirroredViews(List.of(table(7, table, first, second)), Attributes.NONE).query(VIEW);
    }

    private static TableSchema table(int oid, String name, String first, String second) {
        ColumnType text = ColumnType.of(ColumnType.Kind.TEXT);
        List<Column> columns = List.of(new Column(1, first, text, false), new Column(2, second, text, true));
        return new TableSchema(
                oid, 1, "public", name, columns, List.of(1), Attributes.of(Map.of("oid", String.valueOf(oid))));
    }

    private static SourceView view(int oid, String name) {
        List<SourceView.Output> columns =
                List.of(new SourceView.Output("id", "text", -1), new SourceView.Output("name", "text", -1));
        return new SourceView(
                oid, oid, new SourceView.Heading("public", name, columns, false, false, false, true), Optional.empty());
    }

    private static Attributes database(SourceView... views) {
        return Attributes.of(
                Stream.of(views).collect(Collectors.toMap(view -> SourceView.attributeName(view.oid()), Json::text)));
    }
}
