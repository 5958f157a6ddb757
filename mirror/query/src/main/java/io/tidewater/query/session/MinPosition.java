package io.tidewater.query.session;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * A value of {@code tidewater.min_position}: a position, or {@code NAME:POSITION} for one of a further source.
 *
 * @param source empty unless it names one
 */
record MinPosition(String source, long position) {
    static final MinPosition NONE = new MinPosition("", 0);

    static MinPosition parse(String value) {
        int colon = value.indexOf(':');
        long position = Long.parseLong(value.substring(colon + 1).strip());
        checkArgument(position >= 0, "The range is 0 to %s.", Long.MAX_VALUE);
        return new MinPosition(value.substring(0, Math.max(colon, 0)).strip(), position);
    }

    @Override
    public String toString() {
        return (source.isEmpty() ? "" : source + ":") + position;
    }
}
