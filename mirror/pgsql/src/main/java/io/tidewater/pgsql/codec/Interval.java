package io.tidewater.pgsql.codec;

import java.util.List;

/** PostgreSQL's interval, whose three parts do not convert into each other. */
public record Interval(int months, int days, long micros) {
    /** Reads PostgreSQL's own style, the SQL standard's, or ISO 8601 with designators. */
    public static Interval parse(String text) {
        return IntervalParser.parse(text);
    }

    static Interval readBinary(byte[] bytes, int from) {
        return new Interval(Buffer.intAt(bytes, from + 12), Buffer.intAt(bytes, from + 8), Buffer.longAt(bytes, from));
    }

    void writeBinary(Buffer out) {
        out.putLong(micros);
        out.putInt(days);
        out.putInt(months);
    }

    /** As PostgreSQL prints it, such as {@code 1 year -2 days +03:00:00}. */
    @Override
    public String toString() {
        var out = new Buffer(32);
        int[] amounts = {months / 12, months % 12, days};
        List<String> units = List.of(" year", " mon", " day");
        boolean afterNegative = false;
        for (int i = 0; i < amounts.length; i++) {
            if (amounts[i] != 0) {
                out.putAscii((out.size() > 0 ? " " : "") + (afterNegative && amounts[i] > 0 ? "+" : ""));
                out.putAscii(amounts[i] + units.get(i) + (amounts[i] == 1 ? "" : "s"));
                afterNegative = amounts[i] < 0;
            }
        }
        if (micros != 0 || out.size() == 0) {
            out.putAscii((out.size() > 0 ? " " : "") + (micros < 0 ? "-" : afterNegative ? "+" : ""));
            DateTimes.formatTime(micros, out);
        }
        return out.toString();
    }
}
