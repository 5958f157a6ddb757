package io.tidewater.query.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
            Optional.of(
                    new SourceView.Definition(Optional.of(QUERY), Optional.empty(), List.of(INPUT), Optional.empty())));

    @Test
    void aQueryIsNotShownWithNamesThatARenameHasOutdated() {
        assertThat(shown("t", "id", "name")).contains(QUERY);
        assertThat(shown("t", "unused", "name")).contains(QUERY);
        assertThat(shown("t", "id", "title")).isEmpty();
        assertThat(shown("u", "id", "name")).isEmpty();
    }

    private static Optional<String> shown(String table, String first, String second) {
        ColumnType text = ColumnType.of(ColumnType.Kind.TEXT);
        List<Column> columns = List.of(new Column(1, first, text, false), new Column(2, second, text, true));
        var schema = new TableSchema(1, 1, "public", table, columns, List.of(1), Attributes.of(Map.of("oid", "7")));
        return new MirroredViews(List.of(schema), Attributes.NONE).query(VIEW);
    }
}
