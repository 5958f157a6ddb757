package io.tidewater.dialect.analysis;

import io.tidewater.dialect.AccessBasis;
import io.tidewater.dialect.Actor;
import io.tidewater.dialect.Relation;
import io.tidewater.table.schema.SourceFunction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Whose privileges and policies hold for the part of a statement that is being analyzed. */
public final class Readers {
    /**
     * @param callerNeedsGrants what {@code needsGrants} is wherever the caller is the reader
     * @param call counts the bodies of functions around the part, each of which PostgreSQL plans by itself
     */
    private record State(Actor caller, Actor reader, boolean needsGrants, boolean callerNeedsGrants, int call) {
        boolean lends() {
            return !needsGrants || !reader.equals(Actor.SESSION);
        }
    }

    private State now = new State(Actor.SESSION, Actor.SESSION, true, true, 0);

    private final List<AccessBasis.Loan> loans = new ArrayList<>();
    private final List<AccessBasis.Read> lent = new ArrayList<>();
    private final Set<SourceFunction> lentCalls = new HashSet<>();
    private final List<AccessBasis.Read> secured = new ArrayList<>();
    private final Set<SourceFunction> calls = new HashSet<>();
    private int openLenders;

    List<AccessBasis.Loan> loans() {
        return List.copyOf(loans);
    }

    Set<SourceFunction> calls() {
        return Set.copyOf(calls);
    }

    void noteRead(Relation relation, List<String> searched) {
        if (openLenders > 0) {
            lent.add(new AccessBasis.Read(relation, now.reader, searched));
        }
    }

    public void noteCall(SourceFunction function) {
        (openLenders > 0 ? lentCalls : calls).add(function);
    }

    /** Who {@code current_user} is. */
    public Actor caller() {
        return now.caller;
    }

    /** As whom tables and views are read. */
    public Actor reader() {
        return now.reader;
    }

    /** Whether the session's grants must cover what is read. */
    public boolean needsGrants() {
        return now.needsGrants;
    }

    public int call() {
        return now.call;
    }

    /** For the body of a {@code SECURITY DEFINER} function. */
    public <T> T as(Actor owner, boolean needsGrants, Supplier<T> body) {
        return in(new State(owner, owner, needsGrants, needsGrants, now.call + 1), body);
    }

    /** For the body of any other function. It reads as its caller, even if a view or a policy calls it. */
    public <T> T asCaller(Supplier<T> body) {
        return as(now.caller, now.callerNeedsGrants, body);
    }

    /** For a view with {@code security_invoker}, even within a view without. */
    <T> T readingAsCaller(Supplier<T> query) {
        return in(new State(now.caller, now.caller, now.callerNeedsGrants, now.callerNeedsGrants, now.call), query);
    }

    public <T> T inPolicyOf(Relation.Table table, Actor reader, Supplier<T> condition) {
        secured.add(new AccessBasis.Read(table, reader, List.of()));
        return readingAs(reader, condition);
    }

    /** For any other view. */
    <T> T readingAs(Actor reader, Supplier<T> query) {
        return in(new State(now.caller, reader, false, now.callerNeedsGrants, now.call), query);
    }

    private <T> T in(State inner, Supplier<T> part) {
        State outer = now;
        now = inner;
        openLenders += inner.lends() ? 1 : 0;
        try {
            return part.get();
        } finally {
            now = outer;
            openLenders -= inner.lends() ? 1 : 0;
            if (openLenders == 0 && !(lent.isEmpty() && lentCalls.isEmpty() && secured.isEmpty())) {
                loans.add(new AccessBasis.Loan(List.copyOf(lent), Set.copyOf(lentCalls), List.copyOf(secured)));
                lent.clear();
                lentCalls.clear();
                secured.clear();
            }
        }
    }
}
