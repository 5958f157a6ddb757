package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ManualLinksTest {
    private static final Path ROOT = Path.of(System.getProperty("tidewater.root"));
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):\\s]+)\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");
    private static final Pattern MANUAL_PATH = Pattern.compile("\\bdocs/[\\w/-]+\\.(md|cfg|yml)(#[\\w-]+)?");

    @Test
    void everyRelativeLinkLeadsToAFileAndHeading() throws IOException {
        List<Path> pages = filesUnder(ROOT, ".md");
        List<String> broken = new ArrayList<>();
        for (Path page : pages) {
            var links = RELATIVE_LINK.matcher(withoutCodeBlocks(page).replaceAll("`[^`\n]*`", ""));
            while (links.find()) {
                if (!resolves(page, links.group(1))) {
                    broken.add(page + ": " + links.group(1));
                }
            }
        }
        assertThat(pages).contains(ROOT.resolve("docs/tutorial.md"));
        assertThat(broken).isEmpty();
    }

    @Test
    void everyPageThatTheCodeNamesExists() throws IOException {
        List<String> named = new ArrayList<>();
        for (Path source : filesUnder(ROOT, ".java")) {
            MANUAL_PATH.matcher(Files.readString(source)).results().forEach(path -> named.add(path.group()));
        }
        assertThat(named).contains("docs/reference/settings.md");
        for (String path : named) {
            assertThat(resolves(ROOT.resolve("README.md"), path)).as(path).isTrue();
        }
    }

    private static boolean resolves(Path page, String link) throws IOException {
        String[] parts = link.split("#", 2);
        Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
        return Files.exists(target) && (parts.length == 1 || anchors(target).contains(parts[1]));
    }

    private static List<String> anchors(Path page) throws IOException {
        return HEADING.matcher(withoutCodeBlocks(page))
                .results()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    private static String withoutCodeBlocks(Path page) throws IOException {
        return Files.readString(page).replaceAll("(?ms)^ *```.*?^ *```", "");
    }

    private static List<Path> filesUnder(Path folder, String suffix) throws IOException {
        List<Path> files = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
            for (Path entry : entries) {
                String name = folder.relativize(entry).toString();
                if (name.endsWith(suffix)) {
                    files.add(entry);
                } else if (Files.isDirectory(entry) && !name.startsWith(".") && !name.equals("target")) {
                    files.addAll(filesUnder(entry, suffix));
                }
            }
        }
        return files;
    }
}
