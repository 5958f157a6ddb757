package io.tidewater.postgres.slot;

import static com.google.common.base.Preconditions.checkState;

import io.tidewater.postgres.connection.SourceConnection;

/** A slot that lasts as long as its connection. */
record TemporarySlot(SourceConnection link, String name) {
    static TemporarySlot copyOf(SourceConnection link, String original) {
        TemporarySlot slot = namedAfter(link);
        slot.copy(original);
        return slot;
    }

    /** At the end of the log, once the transactions that are now writing have ended. */
    static TemporarySlot create(SourceConnection link) {
        TemporarySlot slot = namedAfter(link);
        link.update("SELECT pg_create_logical_replication_slot(?::name, 'pgoutput', true)", slot.name);
        return slot;
    }

    private static TemporarySlot namedAfter(SourceConnection link) {
        return new TemporarySlot(link, link.one("SELECT '@mirror@_' || pg_backend_pid()", row -> row.getString(1)));
    }

    long confirmed() {
        return position("confirmed_flush_lsn");
    }

    /** Takes the other's place in the log, and returns the point from which it will decode. */
    long moveTo(TemporarySlot other) {
        drop();
        copy(other.name);
        return position("restart_lsn");
    }

    /** Gives way to a slot at a later place, on a replication connection that has not been used. This one's is closed. */
    TemporarySlot skippedTo(long place, SourceConnection unused, boolean advances) {
        TemporarySlot next = copyOf(unused, name);
        drop();
        link.close();
        LiveStream.skip(unused, next.name, place, advances);
        checkState(next.confirmed() == place, "The slot %s is not at %s", next.name, place);
        return next;
    }

    private void drop() {
        link.update("SELECT pg_drop_replication_slot(?::name)", name);
    }

    private void copy(String original) {
        link.update("SELECT pg_copy_logical_replication_slot(?::name, ?::name, true)", original, name);
    }

    private long position(String column) {
        return link.number("SELECT %s - '0/0' FROM pg_replication_slots WHERE slot_name = ?".formatted(column), name);
    }
}
