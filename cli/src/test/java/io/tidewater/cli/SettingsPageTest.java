package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SettingsPageTest {
    /** {@code -Dtidewater.rewrite=true} brings the page up to date. */
    @Test
    void thePageListsEverySettingWithItsDefault() throws IOException {
        Path page = Path.of(System.getProperty("tidewater.root")).resolve("docs/reference/settings.md");
        String heading = "| setting | default | meaning |\n|---|---|---|\n";
        String text = Files.readString(page);
        String expected = text.substring(0, text.indexOf(heading))
                + heading
                + Settings.byName().values().stream()
                        .map(setting -> "| `%s` | %s | %s |\n"
                                .formatted(
                                        setting.name(),
                                        setting.defaultText().isEmpty() ? "" : "`" + setting.defaultText() + "`",
                                        setting.meaning()))
                        .collect(Collectors.joining());
        if (Boolean.getBoolean("tidewater.rewrite")) {
            Files.writeString(page, expected);
        }
        assertThat(page).hasContent(expected);
    }
}
