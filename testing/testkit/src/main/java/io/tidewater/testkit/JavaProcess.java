package io.tidewater.testkit;

import java.util.List;

/** Runs a class of the tests in a small JVM of its own, for a test that kills a process or watches one end. */
public final class JavaProcess {
    private JavaProcess() {}

    /** Its log and its errors are part of its output. */
    public static ProcessBuilder of(Class<?> main, String... arguments) {
        var process = new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-Dlogback.configurationFile=" + System.getProperty("logback.configurationFile"),
                "-Dtidewater.log=INFO",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName());
        process.command().addAll(List.of(arguments));
        return process.redirectErrorStream(true);
    }
}
