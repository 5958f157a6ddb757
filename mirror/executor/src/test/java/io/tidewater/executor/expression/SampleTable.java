package io.tidewater.executor.expression;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.Translator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.ValueText;
import io.tidewater.executor.vector.Vector;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A table with two columns of each type, such as {@code int4_a} and {@code int4_b}, and rows that are drawn for it. */
final class SampleTable {
    /** The usual values of each type, and after the semicolon those at its edges. */
    private static final Map<String, String> VALUES = ImmutableMap.<String, String>builder()
            .put("bool", "t|f;t")
            .put("int2", "1|2|-3|7|30;0|-1|32767|-32768")
            .put("int4", "1|2|3|-2|11;0|-1|19|2147483647|-2147483648")
            .put("int8", "1|5|-7|1000|86400;0|-1|9007199254740993|9223372036854775807|-9223372036854775808")
            .put("float4", "0.5|-2.5|3|0.1;0|-0|NaN|Infinity|3e38|1e-40")
            .put("float8", "0.5|1.5|-2.5|3|0.1;0|-0|NaN|Infinity|-Infinity|1e308|1e-320|9.3e18")
            .put(
                    "numeric",
                    "1|2.5|-0.125|3.00|1000.05;0|0.00|NaN|-Infinity|999999999999999999|0.000000000000000001|123456789012345678901.5")
            .put("price", "1.00|2.50|-0.05|7.45|19999.99;0.00|9999999999.99|-9999999999.95")
            .put(
                    "wide",
                    "1.0000|-2.5000|0.0005|45.4550;0.0000|92233720368547.7580|900719925474.0993|12345678901234567890.5000")
            .put("text", "ab|a-b-c|-|%b%|A_| ab |UTC|day;|é€😀-x|_%\\%|--|Europe/Berlin|12|İ")
            .put("bytea", "\\x00ff|\\x61;\\x")
            .put(
                    "uuid",
                    "00000000-0000-0000-0000-000000000001|f0000000-0000-4000-8000-00000000000a;ffffffff-ffff-ffff-ffff-ffffffffffff")
            .put("date", "2024-02-29|2025-03-30|1969-12-31;infinity|-infinity|4714-11-24 BC|294246-12-31")
            .put("time", "00:00|12:34:56.789;24:00")
            .put(
                    "timestamp",
                    "2024-02-29 23:59:59.5|2025-03-30 02:30|2025-10-26 02:30|1969-12-31 01:00;infinity|-infinity|4714-11-24 00:00 BC|294246-12-31 00:00")
            .put(
                    "timestamptz",
                    "2024-01-31 23:30|2025-03-30 01:00|2025-10-26 00:30|1890-01-01;infinity|-infinity|4714-11-24 00:00 BC|294246-12-31 00:00")
            .put("interval", "1 day|15 min|36 hours;0|-1 mon|1 year -3 days|170000000 years")
            .buildOrThrow();

    private static final List<Relation.Attribute> COLUMNS = new ArrayList<>();
    private static final Map<SqlType, String> NAMES = new HashMap<>();

    static {
        for (String name : VALUES.keySet()) {
            SqlType type = name.equals("price")
                    ? SqlType.numeric(12, 2)
                    : name.equals("wide") ? SqlType.numeric(30, 4) : SqlType.parse(name);
            NAMES.put(type, name);
            COLUMNS.add(new Relation.Attribute(COLUMNS.size() + 1, name + "_a", type));
            COLUMNS.add(new Relation.Attribute(COLUMNS.size() + 1, name + "_b", type));
        }
    }

    private SampleTable() {}

    static Expr expression(String sql) {
        Catalog catalog = (_, name) -> Optional.<Relation>of(new Relation.Table("public", name, COLUMNS, List.of(1)))
                .filter(_ -> name.equals("t"));
        Plan.Select query = Translator.translate(
                        "SELECT " + sql + " FROM t", List.of(), ZoneId.of("Europe/Berlin"), catalog)
                .plan();
        return overColumns(query.outputs().getFirst().value(), query.from());
    }

    /** Sets and volatile values are computed in a select of their own. */
    private static Expr overColumns(Expr value, Plan from) {
        if (value instanceof Slot slot && from instanceof Plan.Select select) {
            return overColumns(
                    select.outputs().get(select.slots().indexOf(slot)).value(), select.from());
        }
        return value.map(child -> overColumns(child, from));
    }

    /** Without the suffix; null if no column has the type. */
    static String column(SqlType type) {
        return NAMES.get(type);
    }

    static List<Object> values(SqlType type, boolean withEdges) {
        String listed = VALUES.get(NAMES.get(type));
        return Splitter.on('|')
                .splitToStream(withEdges ? listed.replace(';', '|') : listed.substring(0, listed.indexOf(';')))
                .map(text -> ValueText.parse(text, type.plain(), ZoneOffset.UTC))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    static String literal(SqlType type, Random random) {
        List<Object> values = values(type, random.nextInt(3) == 0);
        return "'%s'::%s"
                .formatted(ValueText.print(values.get(random.nextInt(values.size())), type, ZoneOffset.UTC), type);
    }

    /** By chance texts have a dictionary, and all rows are the same or all null. */
    static Vector draw(SqlType type, int size, boolean withEdges, Random random) {
        List<Object> values = values(type, withEdges);
        if (random.nextBoolean()) {
            values.add(null);
        }
        int first = random.nextInt(4) == 0 ? values.size() - 1 : 0;
        Vector coded = Vector.of(type, values)
                .take(random.ints(size, first, values.size()).toArray());
        return random.nextBoolean() ? coded : Vector.of(type, boxed(coded));
    }

    static List<Object> boxed(Vector vector) {
        return IntStream.range(0, vector.size()).mapToObj(vector::get).toList();
    }
}
