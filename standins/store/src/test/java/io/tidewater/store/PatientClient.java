package io.tidewater.store;

import static io.tidewater.testkit.Eventually.until;

import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** Asks until it has an answer, as the mirror does. A store that is electing a leader may rightly give none. */
final class PatientClient implements ObjectStore {
    private final ObjectStore client;
    private final Set<String> created = ConcurrentHashMap.newKeySet();
    private volatile boolean leftUploadOpen;

    PatientClient(ObjectStore client) {
        this.client = client;
    }

    /** Finding the bytes of its own unanswered attempt counts as creating them. */
    @Override
    public CreateResult create(String key, byte[] bytes) {
        var unanswered = new AtomicBoolean();
        CreateResult result = answer(() -> {
            CreateResult attempt = client.create(key, bytes);
            unanswered.compareAndSet(false, attempt instanceof CreateResult.Unknown);
            return attempt.definite();
        });
        if (unanswered.get()) {
            leftUploadOpen = true;
        }
        if (unanswered.get() && !created.contains(key) && Arrays.equals(get(key).orElseThrow(), bytes)) {
            result = new CreateResult.Created();
        }
        if (result instanceof CreateResult.Created) {
            created.add(key);
        }
        return result;
    }

    /** Whether an attempt to create got no answer, so that the store may still hold its bytes. */
    boolean leftUploadOpen() {
        return leftUploadOpen;
    }

    @Override
    public Optional<byte[]> get(String key) {
        return answer(() -> client.get(key));
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length) {
        return answer(() -> client.get(key, offset, length));
    }

    @Override
    public List<ObjectInfo> list(String prefix, String after, int limit) {
        return answer(() -> client.list(prefix, after, limit));
    }

    @Override
    public void delete(String key) {
        answer(() -> {
            client.delete(key);
            return created.remove(key);
        });
    }

    private static <T> T answer(Supplier<T> request) {
        var answer = new AtomicReference<T>();
        until("the store answers", () -> {
            try {
                answer.set(request.get());
                return true;
            } catch (StoreException e) {
                if (e.permanent()) {
                    throw e;
                }
                return false;
            }
        });
        return answer.get();
    }
}
