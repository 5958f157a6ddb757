package io.tidewater.bench.portal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** The files of {@link Portal#kestrel} that are built into the program. */
public final class KestrelPortal {
    private KestrelPortal() {}

    /** With the views and functions written in. */
    public static List<Template> templates() {
        var inliner = new Inliner(schema());
        return Template.parse(read("templates.sql")).stream()
                .map(each -> new Template(each.name(), each.ofAnalyst(), each.isNovel(), inliner.inline(each.text())))
                .toList();
    }

    public static String schema() {
        return read("schema.sql");
    }

    public static String replicaIndexes() {
        return read("replica-indexes.sql");
    }

    private static String read(String file) {
        try {
            return Resources.toString(Resources.getResource("kestrel/" + file), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
