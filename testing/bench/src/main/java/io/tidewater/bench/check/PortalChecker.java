package io.tidewater.bench.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tidewater.base.PostgresPrograms;
import io.tidewater.base.UserError;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Ledger;
import io.tidewater.bench.kestrel.Workload;
import io.tidewater.bench.portal.Pool;
import io.tidewater.bench.portal.Reply;
import io.tidewater.bench.portal.Visit.Answer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Asks the portal's sampled queries again of a PostgreSQL, which is given the model's rows at each answer's position. */
public final class PortalChecker {
    /** PostgreSQL takes about a minute to load so many. */
    private static final int MOST_SHIPMENTS = 250_000;

    private static final int LARGE_MODEL = 32;
    private static final int SIZING_SAMPLE = 4_000_000;
    private static final int AT_ONCE = 4;

    private final Workload workload;
    private final Facts facts;
    private final Ledger ledger;
    private final Consumer<String> violations;

    public PortalChecker(Workload workload, Facts facts, Ledger ledger, Consumer<String> violations) {
        this.workload = workload;
        this.facts = facts;
        this.ledger = ledger;
        this.violations = violations;
    }

    /** The newest on this machine. */
    public static PostgresPrograms programs() {
        return Stream.of(18, 17, 16, 15)
                .flatMap(version -> PostgresPrograms.find("auto", version).stream())
                .findFirst()
                .orElseThrow(
                        () -> new UserError(
                                "The portal's answers are checked by PostgreSQL. Install its server's programs, of version 15 to 18."));
    }

    /**
     * Returns the answers that it has checked: those of the tenants that fit, in the order given, and the analysts' if
     * all tenants do.
     *
     * @param booked how many shipments there have ever been
     */
    public List<Answer> check(List<Answer> answers, int booked) throws SQLException, IOException {
        BitSet tenants = tenantsThatFit(answers, booked);
        List<Answer> checked = answers.stream()
                .filter(answer -> answer.request().template().ofAnalyst()
                        ? tenants.cardinality() == Facts.CUSTOMERS
                        : tenants.get(answer.request().subject()))
                .toList();
        Map<Long, List<Answer>> byPosition = checked.stream()
                .collect(groupingBy(answer -> answer.rows().position().orElseThrow(), TreeMap::new, toList()));
        int[] tickets = ledger.committedByPosition();
        int replayed = 0;
        try (var server = new ScratchPostgres(programs().folder());
                Connection loader = server.connect();
                var postgres = new Pool(_ -> server.connect(), false, AT_ONCE, Duration.ofMinutes(5))) {
            var rows = new TenantRows(loader, workload, facts, tenants);
            for (Map.Entry<Long, List<Answer>> position : byPosition.entrySet()) {
                while (replayed < tickets.length && ledger.position(tickets[replayed]) <= position.getKey()) {
                    rows.apply(ledger.commit(tickets[replayed++]));
                }
                rows.send();
                position.getValue().parallelStream().forEach(answer -> compare(answer, postgres.ask(answer.request())));
            }
        }
        return checked;
    }

    private void compare(Answer answer, Reply right) {
        Optional<String> difference = switch (right) {
            case Reply.Rows rows -> answer.rows().differenceFrom(rows);
            case Reply.Failure failure -> Optional.of("PostgreSQL says " + failure.message());
        };
        difference.ifPresent(text -> violations.accept("%s at %d: %s. The query was %s"
                .formatted(
                        answer.request().template().name(),
                        answer.rows().position().orElseThrow(),
                        text,
                        answer.request().sql())));
    }

    private BitSet tenantsThatFit(List<Answer> answers, int booked) {
        var tenants = new BitSet();
        if (booked <= MOST_SHIPMENTS) {
            tenants.set(0, Facts.CUSTOMERS);
            return tenants;
        }
        int step = Math.ceilDiv(booked, SIZING_SAMPLE);
        int[] sizes = new int[Facts.CUSTOMERS];
        for (int shipment = 0; shipment < booked; shipment += step) {
            sizes[facts.customer(shipment)] += step;
        }
        // A small model is run to save time.
        int room = MOST_SHIPMENTS / Math.ceilDiv(workload.tenants().every(), LARGE_MODEL);
        for (Answer answer : answers) {
            int tenant = answer.request().subject();
            // A large tenant leaves room for the small ones.
            if (!answer.request().template().ofAnalyst() && !tenants.get(tenant) && sizes[tenant] <= room / 2) {
                tenants.set(tenant);
                room -= sizes[tenant];
            }
        }
        return tenants;
    }
}
