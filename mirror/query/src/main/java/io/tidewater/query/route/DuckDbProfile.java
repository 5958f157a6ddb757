package io.tidewater.query.route;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import io.tidewater.base.Json;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.engine.Job;
import io.tidewater.engine.duckdb.DuckQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** DuckDB's own account of a run, in the form of Java's steps. It leaves out DuckDB's expressions, which may hold a domain's checks. */
final class DuckDbProfile {
    private final JsonNode top;

    /** By DuckDB's name of each scanned column, which no two scans share. */
    private final Map<String, String> tables = new HashMap<>();

    /** For a scan that names no column. */
    private final String counted;

    DuckDbProfile(String json, List<ScanPlan> scans) {
        scans.forEach(scan -> scan.outputs()
                .forEach(output -> tables.put(output.name(), scan.table().name())));
        List<String> unnamed = scans.stream()
                .filter(scan -> scan.outputs().isEmpty() || scans.size() == 1)
                .map(scan -> scan.table().name())
                .distinct()
                .toList();
        counted = unnamed.size() == 1 ? unnamed.getFirst() : "rows";
        try {
            top = Json.MAPPER.readTree(json).requiredAt("/children/0/children/0");
        } catch (JsonProcessingException e) {
            throw new IllegalStateException("DuckDB's profile cannot be read", e);
        }
    }

    /** The same work, whose result ends in the profile. */
    static Job of(Job job) {
        DuckQuery query = job.call().query();
        var profiled = new DuckQuery("EXPLAIN (ANALYZE, FORMAT JSON) " + query.sql(), query.scans());
        return new Job(new Job.Call(profiled, job.call().parameters()), job.scans(), null);
    }

    long rows() {
        return rows(top);
    }

    List<String> steps() {
        List<String> lines = new ArrayList<>();
        describe(top, "  ", lines);
        return lines;
    }

    private void describe(JsonNode step, String indent, List<String> lines) {
        lines.add(String.format(
                Locale.ROOT, "%s->  %s  (time=%.3f ms rows=%d)", indent, name(step), 1e3 * seconds(step), rows(step)));
        JsonNode last = step;
        while (isProjection(last) && isProjection(last.path("children").path(0))) {
            last = last.path("children").path(0);
        }
        last.path("children").forEach(input -> describe(input, indent + "      ", lines));
    }

    private static boolean isProjection(JsonNode step) {
        return step.path("operator_type").asText().equals("PROJECTION");
    }

    private String name(JsonNode step) {
        String name = step.path("operator_name").asText().strip().replace('_', ' ');
        if (name.equals("TIDEWATER SCAN")) {
            JsonNode columns = step.path("extra_info").path("Projections");
            return "Read " + tables.getOrDefault((columns.isArray() ? columns.path(0) : columns).asText(), counted);
        }
        String join = Ascii.toLowerCase(
                        step.path("extra_info").path("Join Type").asText())
                .replace('_', ' ');
        return name.charAt(0) + Ascii.toLowerCase(name.substring(1)) + (join.isEmpty() ? "" : ", " + join);
    }

    private static long rows(JsonNode step) {
        // The rows of a correlated join leave through its second input.
        boolean correlated = step.path("operator_type").asText().endsWith("DELIM_JOIN");
        return (correlated ? step.path("children").path(1) : step)
                .path("operator_cardinality")
                .asLong();
    }

    /** With its inputs', on all threads. */
    private static double seconds(JsonNode step) {
        double seconds = step.path("operator_timing").asDouble();
        for (JsonNode input : step.path("children")) {
            seconds += seconds(input);
        }
        return seconds;
    }
}
