package io.tidewater.dialect.function;

import io.tidewater.dialect.value.Numerics;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The type {@code pg_lsn}, with which clients ask how far a replica has come. */
final class LogAddresses {
    private static final Pattern HALVES = Pattern.compile("(\\p{XDigit}{1,8})/(\\p{XDigit}{1,8})");

    private LogAddresses() {}

    static void define(FunctionTable table) {
        table.scalar("#read_pg_lsn(text, text) pg_lsn").java((String text, String _) -> print(read(text)));
        table.scalar("#pg_lsn_key(pg_lsn) text").java((String text) -> "%016X".formatted(read(text)));
        table.scalar("- pg_wal_lsn_diff(pg_lsn, pg_lsn) numeric")
                .java((String later, String earlier) ->
                        new BigDecimal(read(later).subtract(read(earlier))));
        table.scalar("+(pg_lsn, numeric) pg_lsn")
                .java((String address, Number bytes) -> print(Numerics.finite(bytes)
                        .add(new BigDecimal(read(address)))
                        .setScale(0, RoundingMode.HALF_UP)
                        .toBigInteger()));
        table.scalar("-(pg_lsn, numeric)").as("$1 + -$2");
    }

    private static BigInteger read(String text) {
        Matcher halves = HALVES.matcher(text);
        if (!halves.matches()) {
            throw new PgException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type pg_lsn: \"" + text + "\"");
        }
        return new BigInteger(halves.group(1), 16).shiftLeft(Integer.SIZE).add(new BigInteger(halves.group(2), 16));
    }

    private static String print(BigInteger address) {
        if (address.signum() < 0 || address.bitLength() > Long.SIZE) {
            throw new PgException(SqlState.INVALID_PARAMETER_VALUE, "pg_lsn out of range");
        }
        return "%X/%X".formatted(address.shiftRight(Integer.SIZE), address.intValue());
    }
}
