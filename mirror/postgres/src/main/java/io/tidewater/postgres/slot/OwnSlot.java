package io.tidewater.postgres.slot;

import io.tidewater.postgres.connection.MinorRelease;
import io.tidewater.postgres.connection.SourceConnection;

/**
 * Moves the mirror's slot while no stream reads it, and keeps the catalog's old rows that open transactions need. It keeps
 * them for the temporary slots too, so those can be advanced on any release.
 *
 * <p>Each place must be the start or end of a record, and not yet confirmed.
 */
final class OwnSlot {
    private static final int LONGEST_PAGE_HEADER = 40;

    private OwnSlot() {}

    /** See {@link LiveStream#skip}. */
    static void skip(SourceConnection unused, long place, boolean advances) {
        if (!advances || MinorRelease.of(unused).streamsAndSkipsSoundly()) {
            LiveStream.skip(unused, "@mirror@", place, advances);
        } else {
            LiveStream.skip(unused, "@mirror@", place - 1, false); // So that decoding only passes over the commits.
            decodeUpTo(unused, place);
        }
    }

    /** See {@link SlotState#advance}. */
    static void advance(SourceConnection decoding, long place) {
        if (MinorRelease.of(decoding).streamsAndSkipsSoundly()) {
            SlotState.advance(decoding, "@mirror@", place);
        } else {
            decodeUpTo(decoding, place);
        }
    }

    /** PostgreSQL confirms the end of the first record that reaches its limit, so that must lie before a page's header. */
    static void decodeUpTo(SourceConnection decoding, long place) {
        decoding.update("""
                SELECT count(*) FROM pg_logical_slot_get_binary_changes('@mirror@', '0/0'::pg_lsn + ?::bigint, NULL,
                  'proto_version', '1', 'publication_names', '@mirror@')""", place - LONGEST_PAGE_HEADER);
    }
}
