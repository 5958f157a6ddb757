package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The extension pg-safeupdate refuses a statement without {@code WHERE}. No distribution has it, so the sources are read. */
class SafeUpdateTest {
    private static final Pattern WRITE =
            Pattern.compile("(DELETE\\s+FROM|UPDATE\\s+(ONLY\\s+)?\\S+(\\s+\\w+)?\\s+SET)\\s[^;\")]*");

    @Test
    void everyDeleteAndUpdateHasAWhere() throws IOException {
        List<String> writes = new ArrayList<>();
        try (Stream<Path> files = Files.walk(Path.of("src/main"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                WRITE.matcher(Files.readString(file))
                        .results()
                        .map(MatchResult::group)
                        .forEach(writes::add);
            }
        }

        assertThat(writes).isNotEmpty().allMatch(write -> write.contains("WHERE"));
    }
}
