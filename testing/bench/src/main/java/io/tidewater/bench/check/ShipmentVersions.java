package io.tidewater.bench.check;

import io.tidewater.base.UserError;
import io.tidewater.bench.Sql;
import io.tidewater.bench.Threads;
import io.tidewater.bench.kestrel.Commit;
import io.tidewater.bench.kestrel.CopyText;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.KestrelSchema;
import io.tidewater.bench.kestrel.Ledger;
import io.tidewater.bench.kestrel.Shipment;
import io.tidewater.bench.portal.KestrelPortal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The versions of the model's rows that some answers depend on, in a PostgreSQL. Each has the positions between which it holds,
 * so all cores load them at once, and views show those of one position.
 */
final class ShipmentVersions {
    private static final List<String> TABLES = List.of("shipments", "line_items", "invoices");
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int BLOCK = 20_000;

    private final ScratchPostgres server;
    private final Facts facts;
    private final Ledger ledger;
    private final List<Reach> reaches;
    private final int[] tickets;
    /** A shipment's number in the upper half, and a place in {@link #tickets} in the lower. Sorted. */
    private final long[] commits;

    ShipmentVersions(ScratchPostgres server, Facts facts, Ledger ledger, List<Reach> reaches) {
        this.server = server;
        this.facts = facts;
        this.ledger = ledger;
        this.reaches = reaches;
        tickets = ledger.committedByPosition();
        commits = IntStream.range(0, tickets.length)
                .mapToLong(place -> (long) ledger.commit(tickets[place]).shipment() << Integer.SIZE | place)
                .toArray();
        Arrays.parallelSort(commits);
    }

    /** @param booked how many shipments there have ever been */
    void load(int booked) throws SQLException {
        try (Connection postgres = server.connect()) {
            Sql.run(postgres, KestrelPortal.schema().replace("shipment_id int8", "shipment_id " + facts.keyType()));
            TenantRows.sendCustomers(postgres, facts);
            Sql.run(postgres, "ANALYZE customers; CREATE SCHEMA versions; CREATE SCHEMA past");
            for (String table : TABLES) {
                Object columns = Sql.rows(postgres, """
                        SELECT string_agg(attname, ', ' ORDER BY attnum) FROM pg_attribute
                        WHERE attrelid = ?::regclass AND attnum > 0""", table).getFirst().getFirst();
                Sql.run(postgres, """
                        CREATE UNLOGGED TABLE versions.%1$s (LIKE %1$s, holds_from int8, holds_to int8);
                        CREATE VIEW past.%1$s AS SELECT %2$s FROM versions.%1$s
                        WHERE holds_from <= (SELECT current_setting('past.position')::int8)
                          AND holds_to > (SELECT current_setting('past.position')::int8)""".formatted(table, columns));
            }
        }
        var nextBlock = new AtomicInteger();
        onConnections(CORES, (postgres, _) -> {
            for (int block; (block = nextBlock.getAndIncrement()) < Math.ceilDiv(booked, BLOCK); ) {
                send(postgres, block * BLOCK, Math.min(booked, (block + 1) * BLOCK));
            }
        });
        onConnections(TABLES.size(), (postgres, table) -> Sql.run(postgres, """
                        SET maintenance_work_mem = '1GB';
                        CREATE INDEX ON versions.%1$s (shipment_id);
                        ANALYZE versions.%1$s""".formatted(TABLES.get(table))));
    }

    /** A connection that sees the tables as they were at that position. */
    Connection at(long position) throws SQLException {
        Connection postgres = server.connect();
        Sql.run(postgres, "SET search_path = past, public; SET past.position = " + position);
        return postgres;
    }

    private void send(Connection postgres, int first, int end) throws SQLException {
        List<CopyText> rows =
                TABLES.stream().map(table -> new CopyText("versions." + table)).toList();
        int next = Arrays.binarySearch(commits, (long) first << Integer.SIZE);
        next = next < 0 ? -next - 1 : next;
        for (int number = first; number < end; number++) {
            Shipment version = number < facts.startShipments() ? facts.atStart(number) : null;
            long from = 0;
            for (; next < commits.length && commits[next] >> Integer.SIZE == number; next++) {
                int ticket = tickets[(int) commits[next]];
                add(rows, version, from, ledger.position(ticket));
                Commit commit = ledger.commit(ticket);
                version = commit.kind() == Commit.Kind.BOOK
                        ? Shipment.booked(number, commit.status(), commit.time())
                        : Objects.requireNonNull(version).after(commit);
                from = ledger.position(ticket);
            }
            add(rows, version, from, Long.MAX_VALUE);
        }
        for (CopyText table : rows) {
            if (!table.isEmpty()) {
                table.sendTo(postgres);
            }
        }
    }

    private void add(List<CopyText> rows, @Nullable Shipment version, long from, long to) {
        if (version == null) {
            return;
        }
        boolean isNeeded = false;
        boolean hasLines = false;
        for (Reach reach : reaches) {
            if (reach.includes(facts, version, from, to)) {
                isNeeded = true;
                hasLines |= reach.hasLines();
            }
        }
        if (isNeeded) {
            rows.forEach(table -> table.endRowsWith(from + "\t" + to));
            KestrelSchema.shipment(rows.get(0), facts, version);
            for (int line = 1; hasLines && line <= facts.lines(version.number()); line++) {
                KestrelSchema.lineItem(rows.get(1), facts, version, line);
            }
            KestrelSchema.invoice(rows.get(2), facts, version);
        }
    }

    private interface Work {
        void run(Connection postgres, int worker) throws SQLException;
    }

    private void onConnections(int count, Work work) {
        Threads.forEach("versions", count, count, worker -> {
            try (Connection postgres = server.connect()) {
                work.run(postgres, worker);
            } catch (SQLException e) {
                throw new UserError("PostgreSQL did not take the model's rows: " + e.getMessage(), e);
            }
        });
    }
}
