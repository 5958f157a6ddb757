package io.tidewater.cluster.operating;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.tidewater.base.ConfigFile;
import io.tidewater.base.Json;
import io.tidewater.cluster.TestCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The full-size run's commands, on a small history. Only answers are judged here, never times. */
class HistoryIT {
    private static final String RUN = "bench --rate 200 --analysts 10 --tables 32 --warm-up 1s --duration 2s";

    @Test
    void aHistoryIsWrittenInPartsRunAndRunAgain(@TempDir Path dir) throws IOException {
        try (var cluster = TestCluster.small(
                dir,
                "--set",
                "source.base_rows=kestrel:300k:5",
                "--set",
                "apply.interval=500ms",
                "--set",
                "tables.retention=3s")) {
            JsonNode half = last(cluster.run("history write --part 1 --parts 2"));
            assertThat(half.get("written").asInt()).isPositive();
            JsonNode all = last(cluster.run("history write"));
            assertThat(all.get("written").asInt() + half.get("written").asInt())
                    .isEqualTo(all.get("runs").asInt());
            assertThat(all.get("deleted_rows").asLong()).isPositive();

            JsonNode beside =
                    last(cluster.run(RUN + " --training 1s --history-queries h1,h2,h3,h4,h5 --history-timeout 1s"));
            assertRight(beside);
            assertThat(beside.at("/phases/0/history")).hasSize(5);
            assertThat(beside.has("training")).isTrue();
            assertThat(cluster.run("verify --sample 10").succeeded().out()).contains("in 10.0% of the ranges");
            assertThat(cluster.run(RUN).err()).contains("already exists");

            cluster.run("history reset").succeeded();
            cluster.run("up").succeeded();
            Process driver = new ProcessBuilder(
                            TestCluster.ROOT.resolve("tidewater").toString(),
                            "driver",
                            "127.0.0.1:0",
                            "--dir",
                            dir.toString())
                    .redirectErrorStream(true)
                    .start();
            try (BufferedReader output = driver.inputReader()) {
                String port = Splitter.onPattern("\\D+")
                        .omitEmptyStrings()
                        .splitToList(output.readLine())
                        .getLast();
                JsonNode driven = last(cluster.run(RUN + " --queries 50 --training 1s --drivers 127.0.0.1:" + port));
                assertRight(driven);
                assertThat(driven.at("/portal_answers_checked/TENANT").asInt()).isPositive();
            } finally {
                driver.destroyForcibly();
            }
        }
    }

    @Test
    void aMirrorWithAnotherHistoryIsFoundWrong(@TempDir Path dir) throws IOException {
        try (var cluster =
                TestCluster.small(dir, "--set", "source.base_rows=kestrel:20k:5", "--set", "apply.interval=500ms")) {
            // The source keeps the history that it started with, and the commands take the file's.
            ConfigFile.write(
                    cluster.local().configFile(),
                    cluster.local().config().withSettings(Map.of("source.base_rows", "kestrel:19k:5")));
            cluster.run("bench --rate 1 --analysts 1 --tables 6 --warm-up 0s --duration 1s");
            TestCluster.Output verified = cluster.run("verify");
            assertThat(verified.exitCode()).isEqualTo(1);
            assertThat(verified.out()).contains("line_items: DIFFERENT", "customers: 100,000 rows, equal");
        }
    }

    @Test
    void aModelGoesInStepsAndStartsAgainFromItsTraining(@TempDir Path dir) throws IOException {
        TestCluster.assumeCoresForTenNodes();
        String model = "bench portal --model 64 --queries 1000,2000 --analyses 1 --tables 32 --training 1s"
                + " --warm-up 0s --duration 2s --store-latency none --set apply.interval=500ms";
        try (var cluster = new TestCluster(dir)) {
            assertThat(cluster.run(model + " --start-rows 20M --trained").err()).contains("No training has ended");
            for (String start : List.of("", " --trained --cached 0.5")) {
                JsonNode report = last(cluster.run(model + start));
                assertRight(report);
                assertThat(report.at("/where_the_time_goes/stages")).hasSize(start.isEmpty() ? 2 : 1);
                assertThat(report.at("/where_the_time_goes/steps/1/name").asText())
                        .isEqualTo("step 2 at 2000");
                assertThat(report.at("/where_the_time_goes/steps/1/usage/query/busy_percent")
                                .asDouble())
                        .isPositive();
            }
            assertThat(cluster.run("bench portal --model 32").err()).contains("give --model 64");
        }
    }

    private static void assertRight(JsonNode report) {
        assertThat(report.get("wrong")).isEmpty();
        assertThat(report.get("answers_checked").asInt()).isPositive();
    }

    private static JsonNode last(TestCluster.Output output) throws IOException {
        assertThat(output.out()).as(output.err()).endsWith("}\n");
        return Json.MAPPER.readTree(output.out().lines().toList().getLast());
    }
}
