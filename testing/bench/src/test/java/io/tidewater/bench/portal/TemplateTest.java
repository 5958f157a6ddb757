package io.tidewater.bench.portal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TemplateTest {
    @Test
    void choicesMultiplyUnlessTheyShareAGroup() {
        assertThat(Template.parse(
                        "-- a tenant\r\nSELECT {each#1:1|2}, {each:x || y|z}, {each#1:3|4};\r\n-- A note.\r\n"))
                .extracting(template -> template.name() + " " + template.text())
                .containsExactly(
                        "a.1.1 SELECT 1, x || y, 3",
                        "a.1.2 SELECT 1, z, 3",
                        "a.2.1 SELECT 2, x || y, 4",
                        "a.2.2 SELECT 2, z, 4");
    }

    @Test
    void eachRunDrawsItsOwnValues() {
        Template template = Template.parse("-- a analyst novel\n{tenant} {pick#1:a|{int:5,6}} {pick#1:b|c}")
                .getFirst();
        var random = new Random(1);
        assertThat(Stream.generate(() -> template.fill(7, Instant.EPOCH, random))
                        .limit(100)
                        .distinct())
                .containsExactlyInAnyOrder("7 a b", "7 5 c", "7 6 c");
    }

    @Test
    void anOpenPlaceholderIsNamed() {
        assertThatThrownBy(() -> Template.parse("-- a tenant\nSELECT {each:1|2"))
                .hasMessageContaining("not closed: {each:1|2");
    }
}
