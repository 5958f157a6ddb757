package io.tidewater.scan.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StoreLinkTest {
    private static final int LARGE = 1 << 20;

    private final StoreLink link = new StoreLink();
    private final Semaphore answers = new Semaphore(0);
    private final AtomicInteger begun = new AtomicInteger();
    private final List<Thread> threads = new ArrayList<>();

    @AfterEach
    void everyRequestEndsOnceTheStoreAnswers() throws InterruptedException {
        answers.release(threads.size());
        for (Thread thread : threads) {
            thread.join();
        }
        assertThat(begun).hasValue(threads.size());
    }

    @Test
    void withoutALimitEverythingIsFetchedAtOnce() {
        fetchAhead(20, LARGE);

        assertThat(begun).hasValue(20);
    }

    @Test
    void fetchesAheadFillTheLimitByTheirBytes() {
        link.limitTo(() -> 2);

        fetchAhead(20, LARGE / 4);

        assertThat(begun).hasValue(8);
    }

    @Test
    void awaitedRequestsNeverWaitAndLeaveRoomForOneFetchAhead() {
        link.limitTo(() -> 3);

        start(5, () -> request(LARGE));
        fetchAhead(20, LARGE);

        assertThat(begun).hasValue(6);
    }

    private void fetchAhead(int count, int length) {
        start(count, () -> link.ahead(length, () -> request(length)));
    }

    private int request(int length) {
        return link.request(length, () -> {
            begun.incrementAndGet();
            answers.acquireUninterruptibly();
            return length;
        });
    }

    private void start(int count, Runnable task) {
        for (int i = 0; i < count; i++) {
            Thread thread = Thread.ofPlatform().start(task);
            threads.add(thread);
            while (thread.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
            }
        }
    }
}
