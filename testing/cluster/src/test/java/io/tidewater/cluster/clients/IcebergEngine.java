package io.tidewater.cluster.clients;

import io.tidewater.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;

/** Runs a script of {@code src/test/clients} with PyIceberg or Spark. */
final class IcebergEngine {
    private IcebergEngine() {}

    /** The lines of JSON that it prints. */
    static List<String> run(TestCluster cluster, String engine, String script) {
        Path tools = TestCluster.ROOT.resolve(".tools/lake");
        return cluster.client(
                        "env",
                        "JAVA_HOME=" + tools.resolve("lib/jvm"),
                        "TZ=UTC",
                        tools.resolve("bin/python").toString(),
                        TestCluster.ROOT
                                .resolve("testing/cluster/src/test/clients", script)
                                .toString(),
                        engine,
                        tools.resolve("jars").toString())
                .succeeded()
                .out()
                .lines()
                .filter(line -> line.startsWith("{"))
                .toList();
    }
}
