package io.tidewater.query.server;

import com.google.common.base.Suppliers;
import io.tidewater.dialect.Binding;
import io.tidewater.dialect.Execution;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.Translation;
import io.tidewater.query.engine.Job;
import io.tidewater.query.engine.RunningQuery;
import io.tidewater.query.scan.Scan;
import io.tidewater.query.scan.ScanRequest;
import java.util.List;
import java.util.function.Supplier;

/** A plan with its parameters' values, at one position. */
final class BoundQuery {
    /** With the SQL, all that a repeatable query's answer depends on. */
    private record Inputs(String database, long position, List<ScanRequest> requests) {}

    private final QueryPlan plan;
    private final StatementScope scope;
    private final RunningQuery running;
    private final Binding binding;
    private final List<ScanRequest> requests;
    private final Supplier<List<Scan>> scans = Suppliers.memoize(this::planScans);

    BoundQuery(QueryPlan plan, StatementScope scope, Execution execution, RunningQuery running) {
        this.plan = plan;
        this.scope = scope;
        this.running = running;
        binding = plan.translation().bind(execution);
        requests = plan.requests(binding);
    }

    QueryPlan plan() {
        return plan;
    }

    StatementScope scope() {
        return scope;
    }

    RunningQuery running() {
        return running;
    }

    Binding binding() {
        return binding;
    }

    List<Scan> scans() {
        return scans.get();
    }

    Job job(boolean mayReuseAnswer) {
        Translation translation = plan.translation();
        Inputs inputs = mayReuseAnswer && plan.isRepeatable()
                ? new Inputs(
                        scope.database(),
                        requests.isEmpty() ? 0 : scope.snapshot().position(),
                        requests)
                : null;
        return new Job(translation.sql(), binding.parameters(), translation.scans(), scans, inputs);
    }

    private List<Scan> planScans() {
        List<Scan> mirrored = requests.isEmpty() ? List.of() : scope.snapshot().scan(requests, running);
        return plan.translation().scans().stream()
                .map(scan -> scanFor(scan, mirrored))
                .toList();
    }

    private Scan scanFor(ScanPlan scan, List<Scan> mirrored) {
        int request = plan.requestIndex(scan.index());
        return request >= 0 ? mirrored.get(request) : scope.rowsOf(scan.table()).scan(scan);
    }
}
