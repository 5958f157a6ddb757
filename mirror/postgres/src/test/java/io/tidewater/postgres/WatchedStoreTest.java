package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.objects.StoreException;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.FaultyStore.Fault;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatchedStoreTest {
    private final SeededEnvironment environment = new SeededEnvironment(1);
    private final FaultyStore faulty = new FaultyStore(new MemoryStore());
    private final WatchedStore store = new WatchedStore(faulty, environment);

    @Test
    void aRequestThatTimesOutHasFailedSinceItWasSent() {
        failAfter(() -> environment.sleep(Duration.ofSeconds(15)));

        assertThat(store.isLost()).isTrue();
    }

    @Test
    void idleTimeBeforeAFailureDoesNotCount() {
        environment.sleep(Duration.ofSeconds(15));
        failAfter(() -> {});

        assertThat(store.isLost()).isFalse();
    }

    @Test
    void timeBeforeAnotherRequestsSuccessDoesNotCount() {
        failAfter(() -> {
            environment.sleep(Duration.ofSeconds(15));
            assertThat(store.get("other")).isEmpty();
        });

        assertThat(store.isLost()).isFalse();
    }

    @Test
    void aWriteCountsBeforeItTimesOutUnlessSomethingElseIsAnswered() {
        List<Boolean> lost = new ArrayList<>();
        faulty.follow((_, key) -> {
            if (key.equals("slow")) {
                for (int seconds : List.of(9, 2)) {
                    environment.sleep(Duration.ofSeconds(seconds));
                    lost.add(store.isLost());
                }
                assertThat(store.get("other")).isEmpty();
                lost.add(store.isLost());
            }
            return Fault.NONE;
        });
        environment.sleep(Duration.ofSeconds(15));

        var _ = store.create("slow", new byte[1]);

        assertThat(lost).containsExactly(false, true, false);
        environment.sleep(Duration.ofSeconds(15));
        assertThat(store.isLost()).isFalse();
    }

    private void failAfter(Runnable wait) {
        faulty.follow((_, key) -> {
            if (!key.equals("failing")) {
                return Fault.NONE;
            }
            wait.run();
            return Fault.REFUSED;
        });
        assertThatThrownBy(() -> store.get("failing")).isInstanceOf(StoreException.class);
    }
}
