package io.tidewater.dialect;

import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.type.PgType;
import java.util.ArrayList;
import java.util.List;

/** An {@code oid} in a mirrored column is the source's id of an object. In the mirror's catalog it would find another, or none. */
final class SourceIds {
    private SourceIds() {}

    static void keepApartFromCatalog(Plan plan, List<ScanPlan> scans) {
        scans.stream()
                .filter(scan -> !isCatalog(scan))
                .flatMap(scan -> scan.outputs().stream())
                .filter(output -> output.column().type().scalar().identity() == PgType.OID)
                .findFirst()
                .filter(_ -> scans.stream().anyMatch(SourceIds::isCatalog) || namesObjects(plan))
                .ifPresent(output -> {
                    throw PgException.unsupported(
                                    "reading the source's ids in the column \"%s\" together with the mirror's catalog"
                                            .formatted(output.column().name()))
                            .withHint("Objects have other ids here. Look up their names at the source.");
                });
    }

    private static boolean isCatalog(ScanPlan scan) {
        return scan.table().schema().equals("pg_catalog");
    }

    private static boolean namesObjects(Plan plan) {
        List<Expr> values = new ArrayList<>();
        plan.walk(step -> values.addAll(step.expressions()));
        return values.stream()
                .anyMatch(value -> value.contains(part ->
                        part instanceof Expr.Hosted call && call.function().startsWith("#")));
    }
}
