package io.tidewater.table.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlNamesTest {
    private static final SqlNames NAMES = new SqlNames(new SourceScope(1, "b"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT o.id FROM public.orders o                          | SELECT o.id FROM b.orders o
            SELECT orders.id FROM sales.orders, "My s".t              | SELECT orders.id FROM b_sales.orders, "b_My s".t
            SELECT sales.id FROM sales.sales                          | SELECT sales.id FROM b_sales.sales
            SELECT sales.f(sales.x::sales.t) FROM sales               | SELECT b_sales.f(sales.x::b_sales.t) FROM sales
            SELECT extract(day FROM s.at) FROM s.s                    | SELECT extract(day FROM s.at) FROM b_s.s
            SELECT 1 FROM s.s WHERE 1 IS DISTINCT FROM s.n            | SELECT 1 FROM b_s.s WHERE 1 IS DISTINCT FROM s.n
            SELECT s.a, s.b FROM t JOIN u ON f(a, b), s.x s           | SELECT s.a, s.b FROM t JOIN u ON f(a, b), b_s.x s
            SELECT 1 FROM s.x s, f(1, s.a) ORDER BY 1, s.b            | SELECT 1 FROM b_s.x s, f(1, s.a) ORDER BY 1, s.b
            SELECT 1 IS DISTINCT FROM 2, s.a FROM s.x s               | SELECT 1 IS DISTINCT FROM 2, s.a FROM b_s.x s
            SELECT 'public.x', pg_catalog.abs(1), arg.field           | SELECT 'public.x', pg_catalog.abs(1), arg.field
            SELECT public.t.c OPERATOR(public.=) 1 FROM public.t      | SELECT b.t.c OPERATOR(b.=) 1 FROM b.t
            SELECT x.a FROM json_to_record('{}') x(a public.level)    | SELECT x.a FROM json_to_record('{}') x(a b.level)
            """)
    void renamesSchemasAndNothingElse(String atSource, String inMirror) {
        assertThat(NAMES.inText(atSource, Set.of("arg"), Set.of(), false)).contains(inMirror);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT b.x FROM ONLY b.t b                          | SELECT b.x FROM ONLY b_b.t b
            SELECT b.x FROM ONLY (b.t) b                        | SELECT b.x FROM ONLY (b_b.t) b
            SELECT f(b.x) FROM ((b.t b JOIN u ON (b.x = 1)))    | SELECT f(b.x) FROM ((b_b.t b JOIN u ON (b.x = 1)))
            SELECT b.x FROM (TABLE b.t) b ORDER BY 1, b.y       | SELECT b.x FROM (TABLE b_b.t) b ORDER BY 1, b.y
            SELECT 1 FROM u JOIN v ON v.order = loop, b.t b     | SELECT 1 FROM u JOIN v ON v.order = loop, b_b.t b
            SELECT b_s.x FROM ONLY b_s.t b_s                    | SELECT b_s.x FROM ONLY b_b_s.t b_s
            """)
    void renamesASchemaThatIsNamedAsTheSourceAndAnAlias(String atSource, String inMirror) {
        assertThat(NAMES.inText(atSource, Set.of(), Set.of(), false)).contains(inMirror);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DECLARE b b.t%ROWTYPE; BEGIN END", "SELECT b.t '(1)' AS b", "DELETE FROM u USING b.t b"})
    void refusesSuchAWordWhereItCannotTell(String sql) {
        assertThat(NAMES.inText(sql, Set.of(), Set.of(), false)).isEmpty();
    }

    @Test
    void renamesTheSchemaOfATypeAndNotItsLabels() {
        assertThat(NAMES.inType("enum('public.a') public.level[]")).isEqualTo("enum('public.a') b.level[]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "pg_has_role('a', 'member')",
                "'t'::regclass",
                "has_table_privilege('t', 'select')",
                "current_schema",
                "'public.c'::regconfig",
                "'unclosed"
            })
    void refusesWhatTheMirrorWouldAnswerForAnotherSource(String sql) {
        assertThat(NAMES.obstacle(sql)).isPresent();
    }
}
