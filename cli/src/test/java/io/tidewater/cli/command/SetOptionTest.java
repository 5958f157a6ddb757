package io.tidewater.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SetOptionTest {
    @Test
    void aKeyThatIsGivenTwiceIsRefused() {
        assertThat(settings("--set", "a=b=c", "--set", "d=")).isEqualTo(Map.of("a", "b=c", "d", ""));
        assertThatThrownBy(() -> settings("--set", "source.exclude_columns=pin", "--set", "source.exclude_columns=ssn"))
                .hasMessageContaining("source.exclude_columns twice");
    }

    private static Map<String, String> settings(String... words) {
        return CommandLine.populateCommand(new ShapeOptions(), words).plan().settings();
    }
}
