package io.tidewater.table.access;

import io.tidewater.table.schema.SourceView;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Who may read a table or view at the source, and which of its rows.
 *
 * @param schema the oid of its schema
 * @param readers the roles with {@code SELECT} on all of it
 * @param columnReaders by the number of a column, those with {@code SELECT} on that
 * @param hasHadColumnReaders stays true, so that revoking the last such privilege opens the other columns to nobody
 * @param forced whether row security holds for the owner too
 * @param policies those for {@code SELECT} or {@code ALL} that have a {@code USING} clause, by name. None without row security.
 */
public record RelationAccess(
        long schema,
        long owner,
        Grantees readers,
        Map<Integer, Grantees> columnReaders,
        boolean hasHadColumnReaders,
        boolean rowSecurity,
        boolean forced,
        List<Policy> policies) {
    /**
     * @param condition its {@code query} is the expression of the {@code USING} clause, and the table itself is among its
     *     inputs. Empty while a lock has kept capture from printing it.
     * @param version tells capture whether to print it again
     */
    public record Policy(
            String name,
            boolean permissive,
            Grantees roles,
            Optional<SourceView.Definition> condition,
            String version) {
        /** Whether its condition reads this column of this table. */
        public boolean tests(long table, int number) {
            return condition.stream()
                    .flatMap(printed -> printed.inputs().stream())
                    .filter(input -> input.oid() == table)
                    .anyMatch(input -> input.whole()
                            || input.columns().stream().anyMatch(column -> column.used() && column.number() == number));
        }
    }

    /** What hides part of it from some roles. */
    public Optional<String> restriction() {
        return rowSecurity
                ? Optional.of("row security")
                : Optional.of("column privileges").filter(_ -> hasHadColumnReaders);
    }
}
