package io.tidewater.cli.node;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Renames the aliases of a statement that has already lost its constants and comments. A pivot names its columns after
 * values, as in {@code AS "Acme Ltd"}. The text may have been cut off anywhere, which the lexer would refuse.
 *
 * @param vocabulary SQL's keywords and the catalog's names
 */
record AliasMask(Set<String> vocabulary) {
    private static final Pattern NAME = Pattern.compile(
            "(?<kept>\\$\\d+|…$|(?i:extract ?\\( ?\\w+)|\\w+\\()|(?<quoted>(?:\"[^\"]*\"?)++)|[\\w$\\P{ASCII}]+");

    String apply(String form) {
        Map<String, String> aliases = new HashMap<>();
        return NAME.matcher(form).replaceAll(match -> {
            String name = match.group("quoted") == null
                    ? Ascii.toLowerCase(match.group())
                    : CharMatcher.is('"').trimFrom(match.group());
            return match.group("kept") != null || vocabulary.contains(name)
                    ? Matcher.quoteReplacement(match.group())
                    : aliases.computeIfAbsent(name, _ -> "a" + (aliases.size() + 1));
        });
    }
}
