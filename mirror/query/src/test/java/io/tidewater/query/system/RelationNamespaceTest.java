package io.tidewater.query.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.dialect.Catalog;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.AwaitedNames;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import java.util.List;
import org.junit.jupiter.api.Test;

class RelationNamespaceTest {
    @Test
    void anAwaitedNameEndsTheSearch() {
        var id = new Column(1, "id", ColumnType.of(ColumnType.Kind.BIGINT), false);
        var table = new TableSchema(1, 1, "public", "t", List.of(id), List.of(1));
        AwaitedNames awaited = AwaitedNames.of(Attributes.NONE).with("v2", "t").with("public", "t");
        Catalog catalog = new RelationNamespace(
                        List.of(table), Attributes.NONE.withTopic(AwaitedNames.TOPIC, awaited.names()))
                .catalog("live", new SearchPath(List.of("v2", "public"), SearchPath.EMPTY.role()));

        for (String name : List.of("t", "t$changes")) {
            assertThatThrownBy(() -> catalog.relation(null, name))
                    .isInstanceOfSatisfying(
                            PgException.class,
                            e -> assertThat(e.state()).isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE));
            assertThat(catalog.relation("public", name)).isPresent();
        }
        assertThat(catalog.relation("v2", "other")).isEmpty();
    }
}
