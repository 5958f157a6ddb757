package io.tidewater.table.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Environment;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.vector.Mask;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeleteVectorsTest {
    private static final Mask ROWS = Mask.of(3, 5, 70_000);
    private static final byte[] STORED = Deletes.Stored.encode(ROWS);

    private final CompletableFuture<Optional<byte[]>> firstReply = new CompletableFuture<>();
    private final AtomicInteger requests = new AtomicInteger();
    private final DeleteVectors vectors = new DeleteVectors(Environment.SYSTEM, new Store(), 1 << 20);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readersShareOneRequestButNotItsFailure(boolean fails) throws Exception {
        FutureTask<Mask> first = waitingReader();
        List<FutureTask<Mask>> others =
                Stream.generate(this::waitingReader).limit(8).toList();

        if (fails) {
            firstReply.completeExceptionally(new IllegalStateException("its query has ended"));
            assertThatThrownBy(first::get).hasRootCauseMessage("its query has ended");
        } else {
            firstReply.complete(Optional.of(STORED));
            assertThat(first.get()).isEqualTo(ROWS);
        }

        for (FutureTask<Mask> other : others) {
            assertThat(other.get()).isEqualTo(ROWS);
        }
        assertThat(requests).hasValue(fails ? 2 : 1);
    }

    private FutureTask<Mask> waitingReader() {
        var stored = new Deletes.Stored(new Extent("vectors", 0, STORED.length), ROWS.count());
        var reader = new FutureTask<>(() -> vectors.mask(new Deletes(Optional.of(stored), Mask.NONE)));
        Thread thread = Thread.ofPlatform().daemon().start(reader);
        while (requests.get() == 0 || thread.getState() == Thread.State.RUNNABLE) {
            Environment.SYSTEM.sleep(Duration.ofMillis(1));
        }
        return reader;
    }

    private final class Store implements ObjectStore {
        @Override
        public Optional<byte[]> get(String key, long offset, int length) {
            return requests.getAndIncrement() == 0 ? firstReply.join() : Optional.of(STORED);
        }

        @Override
        public Optional<byte[]> get(String key) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CreateResult create(String key, byte[] bytes) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<ObjectInfo> list(String prefix, String after, int limit) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void delete(String key) {
            throw new UnsupportedOperationException();
        }
    }
}
