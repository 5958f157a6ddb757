package io.tidewater.companion.server;

import static java.util.Objects.requireNonNull;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * All that PostgreSQL says about a statement, apart from its rows.
 *
 * @param columns empty if it is of a kind that returns no rows
 * @param tag such as {@code INSERT 0 3}, or empty if the statement was only described
 */
public record Reply(
        List<Integer> parameterTypes, Optional<List<Column>> columns, String tag, List<PgException> notices) {
    public record Column(String name, int type, int modifier) {}

    /** Gathers one from its messages. */
    static final class Reader {
        private static final int MAX_NOTICE_BYTES = 1 << 20;

        /** It is the outermost entry, and may quote a line that has line breaks. */
        private static final Pattern PLACE_IN_COPY = Pattern.compile("(?m)^COPY .+?, line \\d+(?s:.*)");

        private final List<Integer> parameterTypes = new ArrayList<>();
        private final List<PgException> notices = new ArrayList<>();
        private final Consumer<ByteBuffer> rows;
        private Optional<List<Column>> columns = Optional.empty();
        private String tag = "";
        private long noticeBytes;

        Reader(Consumer<ByteBuffer> rows) {
            this.rows = rows;
        }

        void take(Wire.Message message) {
            ByteBuffer body = message.body();
            switch (message.type()) {
                case 't' ->
                    IntStream.range(0, Short.toUnsignedInt(body.getShort()))
                            .forEach(_ -> parameterTypes.add(body.getInt()));
                case 'T' ->
                    columns = Optional.of(IntStream.range(0, body.getShort())
                            .mapToObj(_ -> column(message))
                            .toList());
                case 'D' -> rows.accept(body);
                case 'C' -> tag = message.string();
                case 'N' -> {
                    noticeBytes += body.remaining();
                    if (noticeBytes <= MAX_NOTICE_BYTES) {
                        notices.add(report(message));
                    }
                }
                case Wire.OVERSIZED ->
                    throw new PgException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "a row from the companion may have %d MB".formatted(Wire.MAX_MESSAGE_BYTES >> 20));
                default -> {}
            }
        }

        private static Column column(Wire.Message description) {
            String name = description.string();
            ByteBuffer body = description.body();
            int start = body.position();
            body.position(start + 18);
            return new Column(name, body.getInt(start + 6), body.getInt(start + 12));
        }

        /** An error or a notice. Of its context only the place in the data of a COPY stays, since the rest quotes functions' bodies. */
        static PgException report(Wire.Message message) {
            Map<Character, String> fields = new HashMap<>();
            for (String field = message.string(); !field.isEmpty(); field = message.string()) {
                fields.put(field.charAt(0), field.substring(1));
            }
            PgException report = PgException.relayed(
                    requireNonNull(fields.get('C')), requireNonNull(fields.get('M')), fields.get('D'), fields.get('H'));
            Matcher place = PLACE_IN_COPY.matcher(fields.getOrDefault('W', ""));
            if (place.find()) {
                report = report.withContext(place.group());
            }
            return fields.containsKey('P') ? report.at(Integer.parseInt(fields.get('P')) - 1) : report;
        }

        Reply reply() {
            return new Reply(parameterTypes, columns, tag, notices);
        }
    }
}
