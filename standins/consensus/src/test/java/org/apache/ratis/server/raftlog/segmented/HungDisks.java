package org.apache.ratis.server.raftlog.segmented;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.DataBlockingQueue;

/** Stops the thread that writes a member's log, as a disk that hangs would. Only this package can give it a task. */
public final class HungDisks implements AutoCloseable {
    private final Map<String, DataBlockingQueue<SegmentedRaftLog.Task>> queues = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> mended = new CompletableFuture<>();

    /** Knows the members that start from now on. */
    @SuppressWarnings("unchecked") // Ratis passes its queue as an object.
    public HungDisks() {
        CodeInjectionForTesting.put(SegmentedRaftLogWorker.RUN_WORKER, (member, _, arguments) -> {
            queues.put(member.toString(), (DataBlockingQueue<SegmentedRaftLog.Task>) arguments[0]);
            return true;
        });
    }

    /** No member that starts from now on ever changes its log's files. */
    public static void hangAllForGood() {
        CodeInjectionForTesting.put(
                SegmentedRaftLogWorker.RUN_WORKER, (_, _, _) -> new CompletableFuture<Boolean>().join());
    }

    public void hang(String member) {
        queues.get(member).offer(new SegmentedRaftLog.Task() {
            @Override
            void execute() {
                mended.join();
            }

            @Override
            long getEndIndex() {
                return 0;
            }
        });
    }

    public void mend() {
        mended.complete(null);
    }

    @Override
    public void close() {
        mend();
        CodeInjectionForTesting.remove(SegmentedRaftLogWorker.RUN_WORKER);
    }
}
