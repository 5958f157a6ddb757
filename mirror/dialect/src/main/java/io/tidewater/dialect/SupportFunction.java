package io.tidewater.dialect;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * One of PostgreSQL's functions that its catalogs point to, such as those that read and print a type.
 *
 * @param arguments their types, as {@code pg_get_function_arguments} prints them
 */
public record SupportFunction(
        long oid,
        String name,
        String volatility,
        boolean strict,
        long resultOid,
        String result,
        List<String> argumentOids,
        String arguments) {
    public static final ImmutableMap<Long, SupportFunction> BY_OID = Maps.uniqueIndex(read(), SupportFunction::oid);
    public static final ImmutableMap<String, SupportFunction> BY_NAME =
            Maps.uniqueIndex(BY_OID.values(), SupportFunction::name);

    /** As a {@code regprocedure} prints. */
    public String signature() {
        return name + "(" + arguments.replace(", ", ",") + ")";
    }

    private static List<SupportFunction> read() {
        try {
            return Resources.readLines(
                            Resources.getResource(SupportFunction.class, "support_functions.txt"),
                            StandardCharsets.UTF_8)
                    .stream()
                    .map(SupportFunction::parse)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static SupportFunction parse(String line) {
        List<String> parts = Splitter.on('|').splitToList(line);
        List<String> words = Splitter.on(' ').limit(6).splitToList(parts.getFirst());
        return new SupportFunction(
                Long.parseLong(words.get(0)),
                words.get(1),
                words.get(2),
                Boolean.parseBoolean(words.get(3)),
                Long.parseLong(words.get(4)),
                words.get(5),
                Splitter.on(' ').splitToList(parts.get(1)),
                parts.get(2));
    }
}
