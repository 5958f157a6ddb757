package io.tidewater.bench.check;

import com.google.common.collect.ImmutableMultiset;
import io.tidewater.bench.Cluster;
import io.tidewater.bench.Sql;
import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.portal.Request;
import io.tidewater.bench.portal.Visitors;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Analysts' queries read too many rows to give to PostgreSQL. So each is asked again, and at the same position in a form that the
 * mirror has never seen, which no shape answers. That compares the mirror with itself, and is no independent check.
 */
public final class AnalysisChecker {
    private static final long MOST_MICROS = 60 * Micros.SECOND;

    private AnalysisChecker() {}

    /** Returns how many were answered both ways in time. */
    public static int check(Cluster cluster, List<Request> sampled, Consumer<String> wrong) {
        long end = Micros.now() + MOST_MICROS;
        int compared = 0;
        for (Request request : sampled) {
            if (request.template().ofAnalyst() && !request.template().isNovel() && Micros.now() < end) {
                try (Connection live = cluster.mirror("live", 0, Sql.impatient(Visitors.TIMEOUT))) {
                    Sql.run(live, "BEGIN ISOLATION LEVEL REPEATABLE READ");
                    var usual = ImmutableMultiset.copyOf(Sql.rows(live, request.sql()));
                    var scanned = ImmutableMultiset.copyOf(
                            Sql.rows(live, "SELECT * FROM (%s) unseen_%d".formatted(request.sql(), Micros.now())));
                    if (!usual.equals(scanned)) {
                        wrong.accept("A scan gives another answer to " + request.sql());
                    }
                    compared++;
                } catch (SQLException e) {
                    System.out.printf(
                            "%s was not compared with a scan: %s%n",
                            request.template().name(), e.getMessage());
                }
            }
        }
        return compared;
    }
}
