package io.tidewater.cluster.portal;

import io.tidewater.bench.Threads;
import io.tidewater.bench.portal.Pools;
import io.tidewater.bench.portal.Reply;
import io.tidewater.bench.portal.Request;
import io.tidewater.bench.portal.Template;
import io.tidewater.bench.portal.Visit;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;

/** Compares a server's answers with PostgreSQL's, and keeps count. */
final class Checks {
    private static final int AT_ONCE = 8;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    enum Verdict {
        RIGHT,
        /** Rightly without rows. */
        EMPTY,
        WRONG,
        REFUSED,
        /** PostgreSQL gave no answer to compare with. */
        UNCHECKED
    }

    private final Map<Verdict, Integer> counts = new EnumMap<>(Verdict.class);
    private final List<String> faults = new ArrayList<>();

    /** Each template for a small, a middling and a large tenant, and for one who asks about another. */
    static List<Request> tour(List<Template> templates, int tenants, Random random) {
        Instant now = Instant.now();
        int middle = (int) Math.sqrt(tenants);
        List<Request> requests = new ArrayList<>();
        for (Template template : templates) {
            for (int round = 0; round < (template.isNovel() ? 4 : 1); round++) {
                int small = tenants - random.nextInt(tenants - middle);
                int middling = middle - random.nextInt(middle / 2 + 1);
                int large = 1 + random.nextInt(3);
                for (int tenant : template.ofAnalyst() ? List.of(large) : List.of(small, middling, large)) {
                    requests.add(new Request(template, template.fill(tenant, now, random), tenant, tenant));
                }
                if (!template.ofAnalyst()) {
                    requests.add(new Request(template, template.fill(middling, now, random), middling, small));
                }
            }
        }
        return requests;
    }

    /** Asks both, so neither may change meanwhile. */
    void compare(List<Request> requests, Address server, Address postgres) throws SQLException {
        try (Pools tested = server.connect(AT_ONCE, AT_ONCE, TIMEOUT);
                Pools right = postgres.connect(AT_ONCE, AT_ONCE, TIMEOUT)) {
            Threads.forEach("checker", AT_ONCE, requests.size(), index -> {
                Request request = requests.get(index);
                judge(request, tested.of(request.template()).ask(request), right);
            });
        }
    }

    /** @param postgres at the position of the answers */
    void confirm(List<Visit.Answer> answers, Address postgres) throws SQLException {
        try (Pools right = postgres.connect(AT_ONCE, AT_ONCE, TIMEOUT)) {
            Threads.forEach(
                    "checker",
                    AT_ONCE,
                    answers.size(),
                    index -> judge(
                            answers.get(index).request(), answers.get(index).rows(), right));
        }
    }

    private void judge(Request request, Reply reply, Pools postgres) {
        // The owner gets the same answer as a tenant about itself, by far cheaper plans.
        Reply right = (request.subject() == request.viewer() ? postgres.analysts() : postgres.tenants()).ask(request);
        if (!(right instanceof Reply.Rows expected)) {
            note(Verdict.UNCHECKED, request, Optional.of(right.toString()));
        } else if (!(reply instanceof Reply.Rows rows)) {
            note(Verdict.REFUSED, request, Optional.of(reply.toString()));
        } else {
            Optional<String> difference = rows.differenceFrom(expected);
            Verdict ifEqual = rows.rows().isEmpty() ? Verdict.EMPTY : Verdict.RIGHT;
            note(difference.isPresent() ? Verdict.WRONG : ifEqual, request, difference);
        }
    }

    private synchronized void note(Verdict verdict, Request request, Optional<String> fault) {
        counts.merge(verdict, 1, Integer::sum);
        fault.ifPresent(reason -> faults.add("%s: %s for tenant %d: %s%n%s"
                .formatted(verdict, request.template().name(), request.viewer(), reason, request.sql())));
    }

    synchronized Map<Verdict, Integer> counts() {
        return new EnumMap<>(counts);
    }

    /** One for each answer that was not seen to be right. */
    synchronized List<String> faults() {
        return List.copyOf(faults);
    }
}
