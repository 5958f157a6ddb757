package io.tidewater.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class AliasMaskTest {
    private final AliasMask mask = new AliasMask(Set.of("select", "as", "from", "Orders", "total"));

    @Test
    void onlyKeywordsFunctionsAndTheCatalogsNamesStay() {
        assertThat(mask.apply("SELECT sum(o.total) AS \"Acme \"\"Ltd\"\" x(\", $1 müller FROM \"Orders\" O"))
                .isEqualTo("SELECT sum(a1.total) AS a2, $1 a3 FROM \"Orders\" a1");
    }

    @Test
    void anAliasThatIsCutOffGoesToo() {
        assertThat(mask.apply("SELECT total AS \"Acme total…")).isEqualTo("SELECT total AS a1");
    }
}
