package io.tidewater.query.session;

import io.tidewater.dialect.RowSignal;
import io.tidewater.engine.result.Answer;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.table.vector.BytesVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/** Sends one statement's {@link RowSignal}. No session gets it twice, even if the statement starts again. */
final class RowSignals {
    private static final long BYTES_PER_PID = 200;

    private final Shared shared;
    private final Client client;
    private final Map<Integer, Boolean> sent = new HashMap<>();

    RowSignals(Shared shared, Client client) {
        this.shared = shared;
        this.client = client;
    }

    /** Returns the pids that had a session. The sender's own comes last, since that ends the statement. */
    List<Integer> send(RowSignal signal, BoundQuery query) {
        List<Integer> pids = pids(query.with(query.plan().rewritten(signal.pids())));
        pids.sort(Comparator.comparing(pid -> pid == client.processId()));
        List<Integer> reached = new ArrayList<>();
        for (int pid : pids) {
            query.running().check();
            if (sent.computeIfAbsent(pid, _ -> shared.activity().signal(client, pid, signal.terminates()))) {
                reached.add(pid);
            }
        }
        query.running().check();
        return reached;
    }

    private List<Integer> pids(BoundQuery query) {
        var pids = new LinkedHashSet<Integer>();
        try (Answer answer = shared.router().answerByScans(query)) {
            for (var batch = answer.next(); batch != null; batch = answer.next()) {
                var texts = batch.columns().getFirst();
                for (int row = 0; row < batch.size(); row++) {
                    if (!texts.isNull(row)) {
                        pids.add(Integer.valueOf(((BytesVector) texts).text(row)));
                    }
                }
                client.needMemory(pids.size() * BYTES_PER_PID);
            }
        }
        return new ArrayList<>(pids);
    }
}
