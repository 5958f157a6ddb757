package io.tidewater.query.system;

import static java.util.Objects.requireNonNull;

import io.tidewater.dialect.AccessBasis;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.Translation;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.access.ObjectOutline;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.shard.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A column that was added to a table says nothing of whose a row is until it has been filled: with {@code ADD tenant DEFAULT 1}, all
 * rows are first tenant 1's. Nothing marks the end of that, so a rule that tests the column holds only from its own arrival.
 *
 * @param until the position of that arrival, in the table's source
 * @param byView whether the rule is a view. Only histories are read through a view that is newer than the position.
 */
public record UnfilledColumn(Mirrored table, int source, long until, boolean byView) {
    /** Those that may decide which rows a plan shows. */
    public static List<UnfilledColumn> in(Translation plan, RelationNamespace namespace, Rights rights) {
        List<UnfilledColumn> found = new ArrayList<>();
        for (AccessBasis.Loan loan : plan.accessBasis().loans()) {
            for (AccessBasis.Read read : loan.secured()) {
                Mirrored table = requireNonNull(namespace.mirrored(read.relation()));
                outlines(table.schema(), rights.access())
                        .forEach(it -> found.add(new UnfilledColumn(table, it.source(), it.ruledSince(), false)));
            }
            boolean lends = Redefinitions.lendsRows(loan, namespace, rights);
            long defined = definedSince(loan, namespace, rights.access());
            for (AccessBasis.Read read : loan.reads()) {
                Mirrored table = namespace.mirrored(read.relation());
                boolean guardsOthers = loan.secured().stream()
                        .anyMatch(secured -> !secured.relation().equals(read.relation()));
                if (table != null && table.isTable() && (lends || guardsOthers)) {
                    outlines(table.schema(), rights.access()).forEach(it -> {
                        boolean readsAdded = table.schema().sourceColumns().stream()
                                .anyMatch(column -> it.unruled().contains(column.number())
                                        && Redefinitions.isScanned(plan.scans(), read.relation(), column));
                        long until = Math.max(it.ruledSince(), readsAdded ? defined : 0);
                        found.add(new UnfilledColumn(table, it.source(), until, !guardsOthers));
                    });
                }
            }
        }
        return found.stream().filter(column -> column.until > 0).toList();
    }

    private static Stream<ObjectOutline> outlines(TableSchema table, SourceAccess record) {
        return (table.isSharded() ? Shards.oids(table).stream() : SourceView.oidOf(table).stream())
                .flatMap(oid -> record.outline(SourceAccess.Kind.RELATION_OUTLINE, oid).stream());
    }

    /** Capture does not see which columns a policy tests through a view or a function, so their own arrival stands for the rule's. */
    private static long definedSince(AccessBasis.Loan loan, RelationNamespace namespace, SourceAccess record) {
        Stream<ObjectOutline> views = loan.reads().stream()
                .flatMap(read -> read.relation() instanceof Relation.SourceView view
                        ? namespace.views().find(QualifiedName.of(view)).stream()
                        : Stream.empty())
                .flatMap(view -> record.outline(SourceAccess.Kind.RELATION_OUTLINE, view.oid()).stream());
        Stream<ObjectOutline> functions = loan.calls().stream()
                .flatMap(function -> record.outline(SourceAccess.Kind.FUNCTION_OUTLINE, function.oid()).stream());
        return Stream.concat(views, functions)
                .mapToLong(ObjectOutline::since)
                .max()
                .orElse(0);
    }

    /** Whether a read may meet rows from before the rule. A history does not know the sources' own positions, if there are several. */
    public boolean mayShowIn(Snapshot read) {
        Snapshot present = read.rebuiltFrom().orElse(null);
        if (present != null) {
            return !present.sources().isEmpty() || read.position().value() < until;
        } else if (isOfHistory()) {
            return !read.sources().isEmpty() || read.historyStart(table.schema()) < until;
        }
        return !byView && read.positionIn(source) < until;
    }

    public boolean isOfHistory() {
        return table.kind() == ScanRequest.Kind.HISTORY;
    }
}
