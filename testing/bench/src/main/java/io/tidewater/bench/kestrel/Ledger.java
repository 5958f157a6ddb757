package io.tidewater.bench.kestrel;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Every commit offered, by its place in the schedule, with its outcome. It is kept in arrays, which cost the collector nothing. */
public final class Ledger {
    private static final int CHUNK = 1 << 18;
    private static final int WHAT = 0;
    private static final int POSITION = 1;
    private static final int ACKNOWLEDGED = 2;
    private static final int FIELDS = 3;
    private static final List<Commit.Kind> KINDS = List.of(Commit.Kind.values());
    private static final List<Status> STATUSES = List.of(Status.values());

    private final Schedule schedule;
    private final RowClock clock;
    private final Map<Integer, AtomicLongArray> chunks = new ConcurrentHashMap<>();
    private final AtomicInteger taken = new AtomicInteger();

    Ledger(Schedule schedule, RowClock clock) {
        this.clock = clock;
        this.schedule = schedule;
    }

    public int size() {
        return taken.get();
    }

    public long due(int ticket) {
        return schedule.due(ticket);
    }

    /** The first ticket that is due at this time or later. */
    public int ticketAt(long time) {
        return schedule.ticketAt(time);
    }

    public Commit commit(int ticket) {
        long what = get(ticket, WHAT);
        return new Commit(
                KINDS.get((int) (what & 0xFF)),
                (int) (what >>> 32),
                clock.at(due(ticket)),
                STATUSES.get((int) (what >>> 8 & 0xFF)),
                (int) (what >>> 16 & 0xFFFF));
    }

    /** Whether it is known to have committed, with or without an acknowledgement. */
    public boolean committed(int ticket) {
        return position(ticket) > 0;
    }

    public int[] committedByPosition() {
        return IntStream.range(0, size())
                .parallel()
                .filter(this::committed)
                .boxed()
                .sorted(Comparator.comparingLong(this::position))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    public long position(int ticket) {
        return get(ticket, POSITION);
    }

    public boolean acknowledged(int ticket) {
        return acknowledgedAt(ticket) > 0;
    }

    public long acknowledgedAt(int ticket) {
        return get(ticket, ACKNOWLEDGED);
    }

    public void place(int ticket, long position) {
        set(ticket, POSITION, position);
    }

    int take() {
        return taken.getAndIncrement();
    }

    void offer(int ticket, Commit commit) {
        set(
                ticket,
                WHAT,
                (long) commit.shipment() << 32
                        | commit.surcharge() << 16
                        | commit.status().ordinal() << 8
                        | commit.kind().ordinal());
    }

    void acknowledge(int ticket, long position) {
        place(ticket, position);
        set(ticket, ACKNOWLEDGED, Micros.now());
    }

    private long get(int ticket, int field) {
        return chunk(ticket).get(ticket % CHUNK * FIELDS + field);
    }

    private void set(int ticket, int field, long value) {
        chunk(ticket).set(ticket % CHUNK * FIELDS + field, value);
    }

    private AtomicLongArray chunk(int ticket) {
        AtomicLongArray chunk = chunks.get(ticket / CHUNK);
        return chunk != null ? chunk : chunks.computeIfAbsent(ticket / CHUNK, _ -> new AtomicLongArray(CHUNK * FIELDS));
    }
}
