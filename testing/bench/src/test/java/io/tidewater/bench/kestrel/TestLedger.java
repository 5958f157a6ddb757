package io.tidewater.bench.kestrel;

/** A ledger whose commits a test chooses. */
public final class TestLedger {
    public final Ledger ledger = new Ledger(new Schedule(Micros.now(), 1, 0), RowClock.WALL);

    /** Returns the time that the commit writes into its rows. Position 0 leaves it uncommitted. */
    public long add(long position, Commit.Kind kind, int shipment, Status status, int surcharge) {
        int ticket = ledger.take();
        ledger.offer(ticket, new Commit(kind, shipment, ledger.due(ticket), status, surcharge));
        ledger.place(ticket, position);
        return ledger.due(ticket);
    }

    /** A thousand commits a second have been due for a minute, and only now are the first so many acknowledged. */
    public static Ledger overloaded(int acknowledged) {
        var ledger = new Ledger(new Schedule(Micros.now() - 60 * Micros.SECOND, 1000, 0), RowClock.WALL);
        for (int position = 1; position <= acknowledged; position++) {
            ledger.acknowledge(ledger.take(), position);
        }
        return ledger;
    }
}
