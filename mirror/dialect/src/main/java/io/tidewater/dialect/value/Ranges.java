package io.tidewater.dialect.value;

import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.PgRange;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** The ranges of one type. Each is held as PostgreSQL's text for it. */
public record Ranges(SqlType bounds) {
    /** A bound as a place among the values: just before one, at it or just after it. Without a value it is beyond all. */
    private record Place(@Nullable Object value, int side) implements Comparable<Place> {
        @Override
        public int compareTo(Place other) {
            if (value == null || other.value == null) {
                return Integer.compare(value == null ? side : 0, other.value == null ? other.side : 0);
            }
            int order = value instanceof BigDecimal || value instanceof Double
                    ? Numerics.key((Number) value).compareTo(Numerics.key((Number) other.value))
                    : ValueOrder.compare(value, other.value);
            return order != 0 ? order : Integer.compare(side, other.side);
        }
    }

    /** Reads a literal. Ranges of integers and dates become {@code [)}. */
    public String read(String text, ZoneId zone) {
        PgRange range = PgRange.parse(text);
        if (range.empty()) {
            return range.toString();
        }
        Place lower = lower(range, zone);
        Place upper = upper(range, zone);
        if (lower.value != null
                && upper.value != null
                && new Place(lower.value, 0).compareTo(new Place(upper.value, 0)) > 0) {
            throw new PgException(
                    SqlState.DATA_EXCEPTION, "range lower bound must be less than or equal to range upper bound");
        }
        if (lower.compareTo(upper) < 0) {
            lower = before(lower);
            upper = before(upper);
        }
        return (lower.compareTo(upper) >= 0
                        ? PgRange.EMPTY
                        : new PgRange(false, print(lower, zone), lower.side < 0, print(upper, zone), upper.side > 0))
                .toString();
    }

    public boolean holds(String text, Object value) {
        PgRange range = PgRange.parse(text);
        var place = new Place(value, 0);
        return !range.empty() && lower(range).compareTo(place) < 0 && place.compareTo(upper(range)) < 0;
    }

    public boolean covers(String text, String otherText) {
        PgRange range = PgRange.parse(text);
        PgRange other = PgRange.parse(otherText);
        return other.empty()
                || (!range.empty()
                        && lower(range).compareTo(lower(other)) <= 0
                        && upper(other).compareTo(upper(range)) <= 0);
    }

    public boolean overlap(String text, String otherText) {
        PgRange range = PgRange.parse(text);
        PgRange other = PgRange.parse(otherText);
        return !range.empty()
                && !other.empty()
                && lower(range).compareTo(upper(other)) < 0
                && lower(other).compareTo(upper(range)) < 0;
    }

    /** Among discrete values, just after one is just before the next. */
    private Place before(Place place) {
        boolean isDate = bounds.is(Kind.DATE);
        if (place.side > 0
                && place.value instanceof Long value
                && (isDate ? Timestamps.isFinite(value) : bounds.kind().isInteger())) {
            return new Place(ValueRange.fit(Math.addExact(value, isDate ? Timestamps.DAY : 1), bounds), -1);
        }
        return place;
    }

    private Place lower(PgRange range) {
        return lower(range, ZoneOffset.UTC);
    }

    private Place lower(PgRange range, ZoneId zone) {
        return range.lower() == null
                ? new Place(null, -1)
                : new Place(ValueText.parse(range.lower(), bounds, zone), range.includesLower() ? -1 : 1);
    }

    private Place upper(PgRange range) {
        return upper(range, ZoneOffset.UTC);
    }

    private Place upper(PgRange range, ZoneId zone) {
        return range.upper() == null
                ? new Place(null, 1)
                : new Place(ValueText.parse(range.upper(), bounds, zone), range.includesUpper() ? 1 : -1);
    }

    private @Nullable String print(Place place, ZoneId zone) {
        return place.value == null ? null : ValueText.print(place.value, bounds, zone);
    }
}
