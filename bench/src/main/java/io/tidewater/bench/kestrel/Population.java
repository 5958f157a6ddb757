package io.tidewater.bench.kestrel;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.random.RandomGenerator;

/** Chooses each commit, among the shipments that exist and that no other commit is touching. Hot shipments are shared. */
public final class Population {
    /** The first shipments are the hot ones. They are never cancelled. */
    static final int HOT = 100;

    private static final int RECENT_SECONDS = 300;
    private static final int PICK_ATTEMPTS = 16;

    private final Workload workload;
    private final int startShipments;
    private final AtomicInteger booked;
    /** One bit for each shipment that is known to exist and that no commit is changing. */
    private final AtomicLongArray available = new AtomicLongArray(1 << 22);

    public Population(Workload workload) {
        this.workload = workload;
        this.startShipments = workload.startShipments();
        this.booked = new AtomicInteger(startShipments);
        for (int shipment = 0; shipment < startShipments; shipment++) {
            release(shipment);
        }
    }

    public int size() {
        return booked.get();
    }

    /** One booked in the last five minutes. */
    public int recent(RandomGenerator random) {
        int end = booked.get();
        int first = Math.max(
                startShipments - HOT, end - (int) (RECENT_SECONDS * workload.bookShare() * workload.rate()) - 1);
        return random.nextInt(first, end);
    }

    Commit next(RandomGenerator random, long time) {
        double draw = random.nextDouble();
        boolean cancel = draw > 1 - Workload.CANCEL_SHARE;
        for (int attempt = 0; draw >= workload.bookShare() && attempt < PICK_ATTEMPTS; attempt++) {
            int shipment = victim(random);
            if (shipment < HOT ? !cancel : claim(shipment)) {
                return new Commit(
                        cancel ? Commit.Kind.CANCEL : Commit.Kind.AMEND,
                        shipment,
                        time,
                        Status.afterAmendment(random.nextInt(100)),
                        random.nextInt(1, 500));
            }
        }
        return new Commit(Commit.Kind.BOOK, booked.getAndIncrement(), time, Status.BOOKED, 0);
    }

    /** A commit whose outcome is unknown is never settled, so nothing touches its shipment again. */
    void settle(Commit commit, boolean committed) {
        boolean exists = switch (commit.kind()) {
            case BOOK -> committed;
            case AMEND -> true;
            case CANCEL -> !committed;
        };
        if (exists) {
            release(commit.shipment());
        }
    }

    private int victim(RandomGenerator random) {
        int percentile = random.nextInt(100);
        if (percentile < 9 || workload.variants().contains(Workload.Variant.SPREAD)) {
            return random.nextInt(booked.get());
        }
        return percentile == 9 ? random.nextInt(HOT) : recent(random);
    }

    private boolean claim(int shipment) {
        return (available.getAndUpdate(shipment >>> 6, bits -> bits & ~(1L << shipment)) & 1L << shipment) != 0;
    }

    private void release(int shipment) {
        available.getAndUpdate(shipment >>> 6, bits -> bits | 1L << shipment);
    }
}
