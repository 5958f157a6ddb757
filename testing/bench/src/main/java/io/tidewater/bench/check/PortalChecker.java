package io.tidewater.bench.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tidewater.base.PostgresPrograms;
import io.tidewater.base.UserError;
import io.tidewater.bench.Threads;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Asks the portal's sampled queries again of a PostgreSQL, which is given the model's rows at each answer's position. */
public final class PortalChecker {
    /** PostgreSQL takes about a minute to load so many. */
    private static final int MOST_SHIPMENTS = 250_000;

    /** Of tenants who are too large for that. They are loaded on all cores. */
    private static final int MOST_SHIPMENTS_OF_LARGE = 1_200_000;

    private static final int MOST_ANALYSES = 16;
    private static final Duration LARGE_TIMEOUT = Duration.ofMinutes(1);
    /** The first is for a grouping by a primary key, which a view lacks. */
    private static final Set<String> UNANSWERED = Set.of("42803", Reply.Failure.TIMEOUT);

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
     * Returns the answers that it has checked: those of the tenants that fit, in the order given, and some of the analysts'
     * and of larger tenants'.
     *
     * @param booked how many shipments there have ever been
     */
    public List<Answer> check(List<Answer> answers, int booked) throws SQLException, IOException {
        if (booked <= MOST_SHIPMENTS) {
            var all = new BitSet();
            all.set(0, Facts.CUSTOMERS);
            return checkInTurn(answers, all);
        }
        int[] sizes = sizesOfTenants(booked);
        BitSet small = tenantsThatFit(answers, sizes);
        return Stream.concat(
                        checkInTurn(answers, small).stream(),
                        checkLarge(largeThatFit(answers, sizes, small), booked).stream())
                .toList();
    }

    List<Answer> checkLarge(List<Reach> reaches, int booked) throws SQLException, IOException {
        Queue<Answer> checked = new ConcurrentLinkedQueue<>();
        try (var server = new ScratchPostgres(programs().folder())) {
            var versions = new ShipmentVersions(server, facts, ledger, reaches);
            versions.load(booked);
            Threads.forEach("large answers", AT_ONCE, reaches.size(), index -> {
                Reach reach = reaches.get(index);
                try (var postgres = new Pool(_ -> versions.at(reach.position()), false, 1, LARGE_TIMEOUT)) {
                    Reply right = postgres.ask(reach.answer().request());
                    if (!(right instanceof Reply.Failure failure && UNANSWERED.contains(failure.code()))) {
                        compare(reach.answer(), right);
                        checked.add(reach.answer());
                    }
                }
            });
        }
        return List.copyOf(checked);
    }

    /** Replays the commits, and asks at each answer's position. */
    private List<Answer> checkInTurn(List<Answer> answers, BitSet tenants) throws SQLException, IOException {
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

    private int[] sizesOfTenants(int booked) {
        int step = Math.ceilDiv(booked, SIZING_SAMPLE);
        int[] sizes = new int[Facts.CUSTOMERS];
        for (int shipment = 0; shipment < booked; shipment += step) {
            sizes[facts.customer(shipment)] += step;
        }
        return sizes;
    }

    /** A small model is run to save time. */
    private int room(int shipments) {
        return shipments / Math.ceilDiv(workload.tenants().every(), LARGE_MODEL);
    }

    /** Analysts' answers of different templates, one of them with line items, and those of the largest tenant who fits. */
    private List<Reach> largeThatFit(List<Answer> answers, int[] sizes, BitSet checked) {
        List<Reach> reaches =
                answers.stream().map(Reach::of).flatMap(Optional::stream).toList();
        OptionalInt largest = reaches.stream()
                .flatMapToInt(reach -> reach.tenant().stream())
                .filter(tenant -> !checked.get(tenant) && sizes[tenant] <= room(MOST_SHIPMENTS_OF_LARGE))
                .min();
        Map<String, Reach> analyses = new LinkedHashMap<>();
        reaches.stream()
                .filter(reach -> reach.tenant().isEmpty())
                .forEach(reach -> analyses.putIfAbsent(
                        reach.hasLines()
                                ? ""
                                : reach.answer().request().template().name(),
                        reach));
        return Stream.concat(
                        analyses.values().stream().limit(MOST_ANALYSES),
                        reaches.stream()
                                .filter(reach ->
                                        largest.isPresent() && reach.tenant().equals(largest)))
                .toList();
    }

    private BitSet tenantsThatFit(List<Answer> answers, int[] sizes) {
        var tenants = new BitSet();
        int room = room(MOST_SHIPMENTS);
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
