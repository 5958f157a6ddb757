package io.tidewater.postgres.schema;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Changes the parts of a description that DDL can change without locking the table. */
public final class Amendments {
    private static final String RESTRICTED = "restricted";
    private static final Pattern LABELS = Pattern.compile("^enum\\((?:E?'[^']*+'|,)*+\\)");

    private static final String IDENTIFIER = "((?:\"[^\"]*+\")++|[^.\\[]++)";
    private static final Pattern ENUM = Pattern.compile("(%s) %s\\.%2$s(.*)".formatted(LABELS.pattern(), IDENTIFIER));

    private Amendments() {}

    /** @param schema the oid of the table's */
    public static SourceTable after(SharedChange change, SourceTable table, long schema) {
        return switch (change) {
            case SharedChange.Schema named ->
                named.object() == schema
                        ? table.with(named.name(), table.columns(), table.spellings(), table.attributes())
                        : table;
            case SharedChange.Labels labels -> withAddedLabels(table, labels);
            case SharedChange.EnumName name ->
                table.with(
                        table.namespace(),
                        table.columns().stream()
                                .map(column -> withName(column, name))
                                .toList(),
                        table.spellings(),
                        table.attributes());
            case SharedChange.Restriction it ->
                it.object() == table.oid() ? restricted(table, Optional.of(it.restriction())) : table;
        };
    }

    public static Optional<String> restriction(SourceTable table) {
        return table.attributes().get(RESTRICTED);
    }

    /** It keeps a restriction that it has. */
    public static SourceTable restricted(SourceTable table, Optional<String> restriction) {
        return table.with(
                table.namespace(),
                table.columns(),
                table.spellings(),
                table.attributes().with(RESTRICTED, restriction(table).or(() -> restriction)));
    }

    /** A label that was renamed changes rows too, so such a table is left as it is. */
    private static SourceTable withAddedLabels(SourceTable table, SharedChange.Labels change) {
        if (table.isRespelledBy(change.labels())
                || table.columns().stream().noneMatch(column -> lacksLabels(column, change))) {
            return table;
        }
        List<SourceColumn> columns = table.columns().stream()
                .map(column -> lacksLabels(column, change) ? withLabels(column, change) : column)
                .toList();
        Map<Long, String> spellings = new HashMap<>(table.spellings());
        spellings.putAll(change.labels());
        return table.with(table.namespace(), columns, spellings, table.attributes());
    }

    private static boolean lacksLabels(SourceColumn column, SharedChange.Labels change) {
        Set<Long> labels = change.labels().keySet();
        return (column.type() == change.object() || !Collections.disjoint(column.spelledBy(), labels))
                && !column.spelledBy().containsAll(labels);
    }

    private static SourceColumn withLabels(SourceColumn column, SharedChange.Labels change) {
        return retyped(
                column,
                LABELS.matcher(column.typeName()).replaceFirst(Matcher.quoteReplacement("enum(" + change.list() + ")")),
                Set.copyOf(Sets.union(column.spelledBy(), change.labels().keySet())));
    }

    private static SourceColumn withName(SourceColumn column, SharedChange.EnumName change) {
        if (column.type() != change.type() && column.type() != change.object()) {
            return column;
        }
        Matcher old = ENUM.matcher(column.typeName());
        return old.matches()
                ? retyped(
                        column,
                        "%s %s.%s%s"
                                .formatted(
                                        old.group(1),
                                        change.namespace(),
                                        change.name().orElse(old.group(3)),
                                        old.group(4)),
                        column.spelledBy())
                : column;
    }

    private static SourceColumn retyped(SourceColumn column, String typeName, Set<Long> spelledBy) {
        return new SourceColumn(
                column.number(),
                column.name(),
                column.notNull(),
                column.declaredType(),
                column.declaredTypmod(),
                column.type(),
                column.typmod(),
                typeName,
                spelledBy,
                column.attributes(),
                column.stamp());
    }
}
