package io.tidewater.bench;

import io.tidewater.base.Json;
import io.tidewater.bench.kestrel.Workload;
import io.tidewater.bench.measure.Phase;
import io.tidewater.bench.measure.TimeTable;
import java.io.PrintStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a run found.
 *
 * @param missedGates why the run does not count, if it does not
 * @param wrong those reasons that are about answers and not about speed
 * @param results the scenario's own figures
 */
public record Report(
        boolean passed,
        List<String> missedGates,
        List<String> wrong,
        Workload workload,
        Map<String, Object> results,
        List<Phase> phases,
        TimeTable times,
        String timesInWords,
        int answersChecked,
        long audits,
        Map<String, Long> commitErrors) {

    /** The last line is one JSON object, which leads with the first phase's main figures. */
    public void print(PrintStream out) {
        phases.forEach(phase -> out.println(phase.describe()));
        results.forEach((name, value) -> out.println(name + ": " + value));
        out.println(timesInWords);
        out.printf("%d answers checked against the model, and %d audits.%n", answersChecked, audits);
        out.println(passed ? "Every gate passed." : "Gates missed:\n  " + String.join("\n  ", missedGates));
        Map<String, Object> json = new LinkedHashMap<>(Map.of("passed", passed));
        json.put("missed_gates", missedGates);
        json.put("wrong", wrong);
        json.put("seed", workload.seed());
        json.put("rate", workload.rate());
        json.put("analysts", workload.analysts());
        json.put("start_rows", workload.startRows());
        json.put("variants", workload.variants());
        json.put("phases", phases);
        json.put("model", workload.tenants().every());
        json.put("where_the_time_goes", times);
        json.putAll(results);
        json.put("answers_checked", answersChecked);
        json.put("audits", audits);
        json.put("commit_errors", commitErrors);
        phases.stream().findFirst().ifPresent(phase -> {
            json.put("commits_per_second", phase.commitsPerSecond());
            json.put("commit_p99_ms", phase.commitMs().p99());
            json.put("cores", phase.cores());
            json.put("staleness_p99_ms", phase.stalenessMs().p99());
            json.put("dashboard_p99_ms", phase.dashboardMs().p99());
        });
        out.println(Json.text(json));
    }
}
