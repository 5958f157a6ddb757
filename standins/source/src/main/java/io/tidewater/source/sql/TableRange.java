package io.tidewater.source.sql;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A table's keys from {@code from} up to, but not including, {@code to}, in the mirror's key encoding. An empty bound
 * is open. Its text is the table's id and the two bounds in hexadecimal, joined by colons.
 */
public record TableRange(int tableId, byte[] from, byte[] to) {
    private static final Pattern TEXT = Pattern.compile("(\\d{1,9}):(\\p{XDigit}*):(\\p{XDigit}*)");

    static TableRange parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()
                || parts.group(2).length() % 2 != 0
                || parts.group(3).length() % 2 != 0) {
            throw new PgException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "a range of keys is 'TABLE_ID:FROM:TO', with bounds in hexadecimal");
        }
        return new TableRange(
                Integer.parseInt(parts.group(1)),
                HexFormat.of().parseHex(parts.group(2)),
                HexFormat.of().parseHex(parts.group(3)));
    }

    public String text() {
        return tableId + ":" + HexFormat.of().formatHex(from) + ":"
                + HexFormat.of().formatHex(to);
    }
}
