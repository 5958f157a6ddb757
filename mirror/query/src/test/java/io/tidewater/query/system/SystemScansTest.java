package io.tidewater.query.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dialect.Execution;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.Translator;
import io.tidewater.table.access.Rights;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SystemScansTest {
    private static final SearchPath PATH = new SearchPath(List.of("public"), SearchPath.EMPTY.role());
    private static final Column ID = new Column(1, "id", ColumnType.of(ColumnType.Kind.BIGINT), false);

    private final RelationNamespace namespace = new RelationNamespace(
            IntStream.rangeClosed(1, 50)
                    .mapToObj(id -> new TableSchema(id, 1, "public", "t" + id, List.of(ID), List.of(1)))
                    .toList(),
            Attributes.NONE);
    private final CatalogRows catalog = namespace.catalogRows(Rights.OWNER, PATH, false);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT column_name FROM information_schema.columns WHERE table_schema = 'public' AND table_name = 't7'",
                "SELECT attname FROM pg_attribute WHERE attrelid = 't7'::regclass",
                "SELECT attname FROM pg_attribute WHERE attrelid = '16412'",
                "SELECT attname FROM pg_attribute JOIN pg_index ON indrelid = attrelid JOIN pg_class c ON c.oid = indrelid WHERE relname = 't7'"
            })
    void aQuestionAboutOneTableDescribesTheColumnsOfNoOther(String sql) {
        Translation query = Translator.translate(sql, List.of(), ZoneOffset.UTC, namespace.catalog("live", PATH));
        Set<Object> described = new HashSet<>();
        var _ = SystemScans.rows(query.scans(), _ -> true, query.bind(execution()), (table, wanted) -> {
            SystemRows rows = catalog.rows(table, wanted, () -> {
                throw new AssertionError("No sizes are asked for");
            });
            if (table.name().equals("pg_attribute")) {
                described.addAll(rows.keys("attrelid"));
            }
            return rows;
        });
        assertThat(described).containsExactly(CatalogRows.Part.TABLE.oid(7));
    }

    private Execution execution() {
        return new Execution() {
            @Override
            public String parameter(int index) {
                throw new AssertionError("No statement has parameters");
            }

            @Override
            public long transactionTime() {
                return 0;
            }

            @Override
            public long statementTime() {
                return 0;
            }

            @Override
            public String call(String function, List<String> arguments) {
                return function.equals("#relation_id")
                        ? catalog.relationId(arguments.getFirst(), arguments.getLast())
                                .orElseThrow()
                                .toString()
                        : "{}";
            }
        };
    }
}
