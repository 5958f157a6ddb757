package io.tidewater.cluster.operating;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.tidewater.base.Json;
import io.tidewater.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of the benchmark's scenarios, small. Only answers are judged here, never times. */
class ScenarioIT {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "giant --rows 400k --set source.heap=256MB --set apply.heap=256MB",
                "backlog --rows 20k --variant uuid_keys,amendments",
                "drain --rows 10k --variant spread",
                "bound --rows 120k --rate 500",
                "maintenance",
                "adhoc"
            })
    void givesOnlyRightAnswers(String scenario, @TempDir Path dir) throws IOException {
        List<String> options = new ArrayList<>(TestCluster.SMALL);
        options.addAll(
                Splitter.on(' ')
                        .splitToList(
                                "--analysts 5 --start-rows 50k --tables 8 --warm-up 1s --duration 2s --seed 1 --set apply.interval=1s"));
        if (!scenario.contains("--rate")) {
            options.addAll(List.of("--rate", "100"));
        }
        try (var cluster = new TestCluster(dir)) {
            String out = cluster.run("bench " + scenario, options.toArray(String[]::new))
                    .succeeded()
                    .out();
            JsonNode report = Json.MAPPER.readTree(out.lines().toList().getLast());
            assertThat(report.get("missed_gates")).isEmpty();
            assertThat(report.get("answers_checked").asInt()).isPositive();
        }
    }
}
