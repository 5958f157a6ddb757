package io.tidewater.bench.portal;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes a schema's views and one-line functions into a query, for a source that has neither. Keywords are in capitals, and names are not. */
final class Inliner {
    private static final Pattern VIEW = Pattern.compile("CREATE VIEW (\\w+)[^;]*? AS\\s+(SELECT[^;]*);");
    private static final Pattern FUNCTION = Pattern.compile(
            "CREATE FUNCTION (\\w+)\\(([^)]*)\\) RETURNS (\\w+)[^;]*?(?:AS \\$\\$ SELECT|RETURN) ([^;$]*)(?:\\$\\$)?;");
    private static final Pattern WORD = Pattern.compile("\\w+");

    private final List<MatchResult> views;
    private final List<MatchResult> functions;

    Inliner(String schema) {
        views = VIEW.matcher(schema).results().toList();
        functions = FUNCTION.matcher(schema).results().toList();
    }

    String inline(String query) {
        String text = query;
        for (MatchResult view : views) {
            text = Pattern.compile("(FROM|JOIN) " + view.group(1) + "\\b( [a-z]\\w*)?")
                    .matcher(text)
                    .replaceAll(use -> Matcher.quoteReplacement("%s (%s)%s"
                            .formatted(
                                    use.group(1),
                                    view.group(2),
                                    use.group(2) == null ? " " + view.group(1) : use.group(2))));
        }
        for (MatchResult function : functions) {
            Pattern opening = Pattern.compile("\\b" + function.group(1) + "\\(");
            for (Matcher call = opening.matcher(text); call.find(); call = opening.matcher(text)) {
                List<String> arguments = new ArrayList<>();
                int end = readArguments(text, call.end(), arguments);
                text = text.substring(0, call.start()) + body(function, arguments) + text.substring(end);
            }
        }
        return text;
    }

    /** Returns where the call ends. */
    private static int readArguments(String text, int start, List<String> arguments) {
        int at = start;
        for (int from = start, depth = 1; depth > 0; at++) {
            char next = text.charAt(at);
            if (next == '(' || next == '{') {
                depth++;
            } else if (next == ')' || next == '}') {
                depth--;
            }
            if (depth == 0 || (depth == 1 && next == ',')) {
                arguments.add(text.substring(from, at).strip());
                from = at + 1;
            }
        }
        return at;
    }

    private static String body(MatchResult function, List<String> arguments) {
        Map<String, String> values = new HashMap<>();
        for (String parameter : Splitter.on(',').trimResults().split(function.group(2))) {
            List<String> words = Splitter.on(' ').splitToList(parameter);
            values.put(words.getFirst(), "(%s)::%s".formatted(arguments.get(values.size()), words.getLast()));
        }
        return "(%s)::%s"
                .formatted(
                        WORD.matcher(function.group(4).strip())
                                .replaceAll(word ->
                                        Matcher.quoteReplacement(values.getOrDefault(word.group(), word.group()))),
                        function.group(3));
    }
}
