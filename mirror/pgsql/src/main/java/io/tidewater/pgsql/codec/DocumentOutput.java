package io.tidewater.pgsql.codec;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The binary forms of {@code tsvector} and {@code hstore}, from their text as PostgreSQL prints it. */
final class DocumentOutput {
    private static final Pattern LEXEME = Pattern.compile("'((?:[^']++|'')*+)'(?::(\\S++))?");
    private static final String QUOTED = "\"((?:[^\"\\\\]++|\\\\.)*+)\"";
    private static final Pattern PAIR = Pattern.compile(QUOTED + "=>(?:NULL|" + QUOTED + ")");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");
    private static final int POSITION_BITS = 14;

    private DocumentOutput() {}

    static void tsvector(String text, Buffer out) {
        List<MatchResult> lexemes = LEXEME.matcher(text).results().toList();
        out.putInt(lexemes.size());
        for (MatchResult lexeme : lexemes) {
            out.putText(unescaped(lexeme.group(1).replace("''", "'")));
            out.put(0);
            String listed = lexeme.group(2);
            List<String> places = listed == null ? List.of() : Splitter.on(',').splitToList(listed);
            out.putShort(places.size());
            for (String place : places) {
                int weight = "CBA".indexOf(place.charAt(place.length() - 1)) + 1;
                int digits = weight == 0 ? place.length() : place.length() - 1;
                out.putShort((weight << POSITION_BITS) | Integer.parseInt(place, 0, digits, 10));
            }
        }
    }

    static void hstore(String text, Buffer out) {
        int countAt = out.extend(Integer.BYTES);
        int count = 0;
        for (Matcher pair = PAIR.matcher(text); pair.find(); count++) {
            sized(pair.group(1), out);
            sized(pair.group(2), out);
        }
        out.setInt(countAt, count);
    }

    private static void sized(@Nullable String escaped, Buffer out) {
        if (escaped == null) {
            out.putInt(-1);
        } else {
            out.putSized(() -> out.putText(unescaped(escaped)));
        }
    }

    private static String unescaped(String text) {
        return ESCAPE.matcher(text).replaceAll("$1");
    }
}
