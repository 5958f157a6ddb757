package io.tidewater.bench.portal;

import com.google.common.base.Splitter;
import io.tidewater.base.UserError;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A {@code {kind#group:a|b}} in a template, with the text around it. A choice may hold other placeholders, and SQL's
 * {@code ||}.
 *
 * @param group placeholders of one group take the same choice
 */
record Placeholder(String before, String kind, Optional<String> group, List<String> choices, String after) {
    static final Pattern EXPANDED = Pattern.compile("\\{(each)(#\\w+)?:");
    static final Pattern DRAWN = Pattern.compile("\\{(int|pick|novel)(#\\w+)?:");

    static Optional<Placeholder> first(String text, Pattern opening) {
        Matcher head = opening.matcher(text);
        if (!head.find()) {
            return Optional.empty();
        }
        List<String> choices = new ArrayList<>();
        int at = head.end();
        for (int from = at, depth = 1; depth > 0; at++) {
            if (at == text.length()) {
                throw new UserError("A placeholder is not closed: " + text.substring(head.start()));
            }
            char next = text.charAt(at);
            if (next == '{') {
                depth++;
            } else if (next == '}') {
                depth--;
            }
            if (text.startsWith("||", at)) {
                at++;
            } else if (depth == 0 || (depth == 1 && next == '|')) {
                choices.add(text.substring(from, at));
                from = at + 1;
            }
        }
        String kind = head.group(1);
        Optional<String> group = Optional.ofNullable(head.group(2)).map(number -> kind + number);
        return Optional.of(new Placeholder(text.substring(0, head.start()), kind, group, choices, text.substring(at)));
    }

    /** The whole text, with that choice in its place. */
    String choose(int choice) {
        return before + choices.get(choice) + after;
    }

    /** @param share from 0 up to 1 */
    String draw(double share) {
        if (!kind.equals("int")) {
            return choose((int) (share * choices.size()));
        }
        List<String> bounds = Splitter.on(',').trimResults().splitToList(choices.getFirst());
        long least = Long.parseLong(bounds.getFirst());
        long count = Long.parseLong(bounds.getLast()) - least + 1;
        return before + (least + (long) (share * (double) count)) + after;
    }
}
