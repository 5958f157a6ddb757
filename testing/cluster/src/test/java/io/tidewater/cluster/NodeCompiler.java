package io.tidewater.cluster;

import io.tidewater.cli.cluster.JavaOptions;
import java.util.Map;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Gives the nodes of a test class only Java's quick compiler, which halves the processor time of a cluster that lives for a
 * minute. The tests of faults keep the options that are shipped. JUnit finds it as a service, and runs one class at a time.
 */
public final class NodeCompiler implements BeforeAllCallback {
    /** That compiler alone would get a fifth of the usual room for code. */
    private static final String QUICK = "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=240m";

    private static volatile Map<String, String> variables = Map.of();

    /** For a command that may start nodes. */
    static Map<String, String> variables() {
        return variables;
    }

    @Override
    public void beforeAll(ExtensionContext context) {
        chooseFor(context.getRequiredTestClass());
    }

    private static void chooseFor(Class<?> test) {
        variables = test.getPackageName().endsWith(".faults") ? Map.of() : Map.of(JavaOptions.OWN_OPTIONS, QUICK);
    }
}
