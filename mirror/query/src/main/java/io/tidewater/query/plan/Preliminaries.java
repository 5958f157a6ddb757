package io.tidewater.query.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import io.tidewater.dialect.Execution;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanKey;
import io.tidewater.dialect.rewrite.Decision;
import io.tidewater.dialect.rewrite.TenantList;
import io.tidewater.engine.result.Answer;
import io.tidewater.pgsql.PgException;
import io.tidewater.table.vector.BytesVector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers first the few questions about the reader on which it depends what a secured query's scans must read: each {@link Decision}
 * and {@link TenantList}. The answers lead through a tree of plans, which grows as readers need it.
 */
public final class Preliminaries {
    private static final int MOST_PLANS = 64;

    /** The classes of errors that are about the node, such as overload and cancellation, and not about the query. */
    private static final String OF_THE_NODE = "5";

    /** @param key equal for the same question in the policies of several tables */
    private record Question(QueryPlan plan, PlanKey key) {}

    private sealed interface Step {}

    private record Deciding(Decision decision, Question question, Supplier<Node> ifTrue, Supplier<Node> ifFalse)
            implements Step {}

    private record Listing(Question question, int place, Supplier<Node> next) implements Step {}

    /** @param plan right for all runs that come here */
    private record Node(Supplier<QueryPlan> plan, Optional<Step> step) {}

    private final QueryPlan whole;
    private final AtomicInteger plans = new AtomicInteger();
    private final Node root;

    private Preliminaries(QueryPlan whole) {
        this.whole = whole;
        root = new Node(() -> whole, firstStep(whole.translation().analyzed()));
    }

    static Optional<Preliminaries> of(QueryPlan plan) {
        return Optional.of(plan)
                .filter(_ -> plan.translation().hidesRows() && plan.isRepeatableForReader())
                .map(Preliminaries::new)
                .filter(found -> found.root.step.isPresent());
    }

    private Optional<Step> firstStep(Plan.Select plan) {
        int place = plans.incrementAndGet();
        return place > MOST_PLANS
                ? Optional.empty()
                : unlessFailing(() -> Decision.firstIn(plan)
                        .<Step>map(found -> new Deciding(
                                found,
                                question(found.query()),
                                node(() -> found.given(true)),
                                node(() -> found.given(false))))
                        .or(() -> TenantList.firstIn(plan)
                                .map(found ->
                                        new Listing(question(found.query()), place, node(() -> found.given(place))))));
    }

    private Question question(Plan.Select query) {
        QueryPlan plan = whole.rewritten(query);
        return new Question(plan, PlanKey.of(plan.translation()));
    }

    private Supplier<Node> node(Supplier<Plan.Select> source) {
        return Suppliers.memoize(() -> {
            Plan.Select plan = source.get();
            return new Node(Suppliers.memoize(() -> whole.rewritten(plan)), firstStep(plan));
        });
    }

    /** @param run answers at the query's own position */
    public BoundQuery settle(BoundQuery query, Function<BoundQuery, Answer> run) {
        var walk = new Walk(query, run);
        Node node = root;
        for (Node next; (next = walk.onFrom(node)) != null; ) {
            node = next;
        }
        return node.equals(root) ? query : query.with(node.plan.get(), walk.execution);
    }

    /** The whole query fails only if it comes to need that value, so it is left to find out. */
    private static <T> Optional<T> unlessFailing(Supplier<Optional<T>> work) {
        try {
            return work.get();
        } catch (PgException e) {
            if (e.code().startsWith(OF_THE_NODE)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** One run's way through the tree. */
    private static final class Walk {
        private final BoundQuery query;
        private final Function<BoundQuery, Answer> run;
        private final Map<PlanKey, Boolean> outcomes = new HashMap<>();
        private Execution execution;

        Walk(BoundQuery query, Function<BoundQuery, Answer> run) {
            this.query = query;
            this.run = run;
            execution = query.execution();
        }

        @Nullable
        Node onFrom(Node node) {
            return unlessFailing(() -> node.step.flatMap(step -> switch (step) {
                        case Deciding deciding ->
                            Optional.of((holds(deciding) ? deciding.ifTrue : deciding.ifFalse).get());
                        case Listing listing -> listed(listing);
                    }))
                    .orElse(null);
        }

        private boolean holds(Deciding step) {
            if (step.decision.test().isKnownEarly()) {
                return query.binding().evaluator().holds(List.of(step.decision.test()));
            }
            return outcomes.computeIfAbsent(step.question.key, _ -> {
                try (Answer answer = run.apply(query.with(step.question.plan, execution))) {
                    return answer.next() != null;
                }
            });
        }

        private Optional<Node> listed(Listing step) {
            List<String> values = new ArrayList<>();
            try (Answer answer = run.apply(query.with(step.question.plan, execution))) {
                for (var batch = answer.next(); batch != null; batch = answer.next()) {
                    var texts = (BytesVector) batch.columns().getFirst();
                    for (int row = 0; row < texts.size(); row++) {
                        values.add(
                                new String(texts.data(), texts.start(row), texts.end(row) - texts.start(row), UTF_8));
                    }
                }
            }
            if (values.size() > TenantList.MOST_VALUES) {
                return Optional.empty();
            }
            execution = TenantList.knowing(execution, step.place, values);
            return Optional.of(step.next.get());
        }
    }
}
