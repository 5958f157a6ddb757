package io.tidewater.consensus;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.util.CodeInjectionForTesting;

/** Keeps Ratis's calls from passing between members of this process, and notes the entries that do pass. */
final class Partitions implements AutoCloseable {
    private static final List<String> CALLS =
            List.of("RaftServerImpl.appendEntries", "RaftServerImpl.requestVote", "RaftServerImpl.installSnapshot");

    /** Each as "member word". */
    private final Set<String> received = ConcurrentHashMap.newKeySet();

    private volatile Predicate<Set<String>> parted = _ -> false;

    private volatile BiPredicate<String, String> losesEntries = (_, _) -> false;

    Partitions() {
        CALLS.forEach(call -> CodeInjectionForTesting.put(call, this::deliver));
    }

    private boolean deliver(Object to, Object from, Object... arguments) {
        if (parted.test(Set.of(to.toString(), from.toString()))) {
            throw new IllegalStateException("Cut off");
        }
        for (Object argument : arguments) {
            if (argument instanceof AppendEntriesRequestProto append) {
                if (append.getEntriesCount() > 0 && losesEntries.test(from.toString(), to.toString())) {
                    throw new IllegalStateException("Too large");
                }
                for (LogEntryProto entry : append.getEntriesList()) {
                    String word = entry.getStateMachineLogEntry().getLogData().toStringUtf8();
                    received.add(to + " " + word.strip());
                }
            }
        }
        return true;
    }

    void part(String one, String other) {
        parted = Set.of(one, other)::equals;
    }

    void isolate(String member) {
        parted = pair -> pair.contains(member);
    }

    /** Its heartbeats still pass. */
    void loseEntriesFrom(String member) {
        losesEntries = (from, _) -> from.equals(member);
    }

    void loseEntriesTo(String member) {
        losesEntries = (_, to) -> to.equals(member);
    }

    void partAll() {
        parted = _ -> true;
    }

    void heal() {
        parted = _ -> false;
        losesEntries = (_, _) -> false;
    }

    boolean hasReceived(String member, String word) {
        return received.contains(member + " " + word);
    }

    @Override
    public void close() {
        CALLS.forEach(CodeInjectionForTesting::remove);
    }
}
