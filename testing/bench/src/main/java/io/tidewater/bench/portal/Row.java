package io.tidewater.bench.portal;

import com.google.common.collect.Comparators;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** A row of an answer. Its finite floats stand apart, since the order of additions changes their last digits. */
public record Row(String exact, List<Double> floats) {
    static final Comparator<Row> ORDER = Comparator.comparing(Row::exact)
            .thenComparing(Row::floats, Comparators.lexicographical(Comparator.<Double>naturalOrder()));

    static Row of(ResultSet result) throws SQLException {
        var exact = new StringJoiner(" ");
        List<Double> floats = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            String text = result.getString(column);
            int type = result.getMetaData().getColumnType(column);
            if (text == null) {
                exact.add("NULL");
            } else if ((type == Types.DOUBLE || type == Types.REAL) && Double.isFinite(result.getDouble(column))) {
                floats.add(result.getDouble(column));
                exact.add("~");
            } else {
                exact.add("'" + text.replace("'", "''") + "'");
            }
        }
        return new Row(exact.toString(), floats);
    }

    /** Floats must agree to nine digits, and all else as text. */
    boolean matches(Row other) {
        return exact.equals(other.exact)
                && IntStream.range(0, floats.size())
                        .allMatch(i -> Math.abs(floats.get(i) - other.floats.get(i))
                                <= 1e-9 * Math.max(1, Math.abs(floats.get(i))));
    }
}
