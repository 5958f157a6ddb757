package io.tidewater.query.route;

import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.engine.result.Answer;
import io.tidewater.engine.result.HeldRows;
import io.tidewater.query.plan.RunReport;
import io.tidewater.scan.Batch;
import io.tidewater.table.vector.BytesVector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** What a run for EXPLAIN ANALYZE did. */
public record Analysis(Router.Description route, long rows, Duration time, List<String> steps, RunReport report) {
    /** Reads the answer to its end, and only then asks for the route. */
    static Analysis of(Answer answer, RunReport report, long startNanos, Supplier<Router.Description> route) {
        RunReport.Attempt last = report.last().orElse(null);
        if (last != null && last.way() == RunReport.Way.DUCKDB) {
            var profile = new DuckDbProfile(
                    lastColumn(answer).getFirst(),
                    last.query().plan().translation().scans());
            Duration time = Duration.ofNanos(System.nanoTime() - startNanos);
            return new Analysis(route.get(), profile.rows(), time, profile.steps(), report);
        }
        long rows = 0;
        for (Batch batch; (batch = answer.next()) != null; ) {
            rows += batch.size();
        }
        Duration time = Duration.ofNanos(System.nanoTime() - startNanos);
        return new Analysis(route.get(), rows, time, report.steps(), report);
    }

    /** Lines of text, as an owner sends them. */
    public static HeldRows asRows(List<String> lines) {
        var texts = BytesVector.of(lines.toArray(String[]::new));
        return new HeldRows(
                List.of(DuckType.of(DuckType.Kind.VARCHAR)),
                List.of(new Batch(lines.size(), List.of(texts))),
                texts.data().length);
    }

    public static List<String> lastColumn(Answer answer) {
        List<String> lines = new ArrayList<>();
        for (Batch batch; (batch = answer.next()) != null; ) {
            for (int row = 0; row < batch.size(); row++) {
                lines.add(((BytesVector) batch.columns().getLast()).text(row));
            }
        }
        return lines;
    }
}
