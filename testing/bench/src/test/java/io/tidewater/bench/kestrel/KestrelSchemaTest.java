package io.tidewater.bench.kestrel;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.portal.KestrelPortal;
import io.tidewater.bench.portal.PortalOptions;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class KestrelSchemaTest {
    private static final Pattern CREATED = Pattern.compile("CREATE TABLE (\\w+)");

    @Test
    void theFewestTablesThatThePortalAcceptsAreAllThatItReads() {
        var workload = new Workload(1, 1, 1, 100_000, PortalOptions.FEWEST_TABLES, Set.of(), Duration.ZERO);
        String script = String.join(";", KestrelSchema.shipmentTables(new Facts(workload))) + ";"
                + String.join(";", KestrelSchema.otherTables(workload));

        assertThat(tablesOf(KestrelPortal.schema())).isNotEmpty().isSubsetOf(tablesOf(script));
    }

    private static List<String> tablesOf(String script) {
        return CREATED.matcher(script).results().map(found -> found.group(1)).toList();
    }
}
