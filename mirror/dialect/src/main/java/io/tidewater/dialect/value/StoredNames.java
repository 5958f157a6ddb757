package io.tidewater.dialect.value;

import com.google.common.base.CharMatcher;
import io.tidewater.pgsql.lexer.Quoting;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Prints a {@code regclass} or the like for a search path. Capture read it with only {@code pg_catalog} on its own.
 *
 * @param hiddenTypes the qualified names of the relations and types that the path does not find
 */
public record StoredNames(List<String> schemas, List<String> hiddenTypes) {
    private static final String BUILT_IN = "pg_catalog.";

    /** A name, or the type of one of the arguments that follow it. */
    private static final Pattern PART = Pattern.compile("(?:\"[^\"]*+\"|[^\"(,)])++");

    public String ofType(String stored) {
        return hiddenTypes.contains(CharMatcher.anyOf("[]").trimTrailingFrom(stored)) ? stored : withoutSchema(stored);
    }

    /** @param hidden the qualified values of its kind that the path does not find */
    public String ofOther(String stored, List<String> hidden) {
        return PART.matcher(stored).replaceAll(part -> {
            String name = part.group();
            if (part.start() > 0) {
                name = ofType(name);
            } else if (hidden.contains(BUILT_IN + stored)) {
                name = BUILT_IN + name;
            } else if (!hidden.contains(stored) && !stored.startsWith(BUILT_IN)) {
                name = withoutSchema(name);
            }
            return Matcher.quoteReplacement(name);
        });
    }

    private String withoutSchema(String name) {
        return schemas.stream()
                .map(schema -> Quoting.identifierIfNeeded(schema) + ".")
                .filter(name::startsWith)
                .map(prefix -> name.substring(prefix.length()))
                .findFirst()
                .orElse(name);
    }
}
