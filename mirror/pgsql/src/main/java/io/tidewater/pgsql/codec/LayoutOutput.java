package io.tidewater.pgsql.codec;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.Layout;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The binary forms of the types that are made of others, from their text as PostgreSQL prints it. */
final class LayoutOutput {
    private static final Pattern RANGE = Pattern.compile("[\\[(](?:\"[^\"]*+\"|[^\\])\"]++)*+[\\])]");

    private LayoutOutput() {}

    static void writeBinary(Layout layout, String text, ZoneId zone, Buffer out) {
        switch (layout) {
            case Layout.Domain(Field base) -> value(base, text, zone, out);
            case Layout.Composite(List<Field> fields) -> composite(fields, text, zone, out);
            case Layout.Range(Field bound) -> range(text).writeBinary(part -> value(bound, part, zone, out), out);
            case Layout.Multirange(Field bound) -> {
                List<String> ranges =
                        RANGE.matcher(text).results().map(MatchResult::group).toList();
                out.putInt(ranges.size());
                ranges.forEach(range -> out.putSized(() -> writeBinary(new Layout.Range(bound), range, zone, out)));
            }
        }
    }

    private static void composite(List<Field> fields, String text, ZoneId zone, Buffer out) {
        List<@Nullable String> parts = parts(text);
        // No field and one null field print alike.
        if (parts.size() != Math.max(fields.size(), 1)) {
            throw PgException.unsupported("the binary form of a composite whose fields have just changed")
                    .withHint("Prepare the statement again.");
        }
        out.putInt(fields.size());
        for (int i = 0; i < fields.size(); i++) {
            Field field = fields.get(i);
            String part = parts.get(i);
            out.putInt(field.oid());
            if (part == null) {
                out.putInt(-1);
            } else {
                out.putSized(() -> value(field, part, zone, out));
            }
        }
    }

    private static PgRange range(String text) {
        if (text.equals(PgRange.EMPTY.toString())) {
            return PgRange.EMPTY;
        }
        List<@Nullable String> bounds = parts(text);
        return new PgRange(false, bounds.getFirst(), text.startsWith("["), bounds.getLast(), text.endsWith("]"));
    }

    private static void value(Field field, String text, ZoneId zone, Buffer out) {
        Field.Printed printed = field.printed();
        if (printed == null) {
            Output.writeBinary(field.type().base(), text, zone, out);
        } else {
            PrintedOutput.writeBinary(printed, text, zone, out);
        }
    }

    /** What stands between the brackets. Within quotes, quotes and backslashes are doubled. */
    private static List<@Nullable String> parts(String text) {
        List<@Nullable String> parts = new ArrayList<>();
        var part = new StringBuilder();
        boolean quoted = false;
        int start = 1;
        for (int at = start; at < text.length(); at++) {
            char next = text.charAt(at);
            if (!quoted && (next == ',' || at == text.length() - 1)) {
                parts.add(at == start ? null : part.toString());
                part.setLength(0);
                start = at + 1;
            } else if (next == '\\' || (quoted && text.startsWith("\"\"", at))) {
                part.append(text.charAt(++at));
            } else if (next == '"') {
                quoted = !quoted;
            } else {
                part.append(next);
            }
        }
        return parts;
    }
}
