package io.tidewater.testkit;

import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One client's view of a store, in which a script decides what befalls each request. */
public final class FaultyStore implements ObjectStore {
    public enum Verb {
        CREATE,
        GET,
        LIST,
        DELETE
    }

    public enum Fault {
        NONE,
        /** A 409 or 503: nothing happens. */
        REFUSED,
        /** The request takes effect, and its reply is lost. */
        REPLY_LOST,
        /** The client gives up, and a write takes effect at {@link #deliverLate}. */
        LATE
    }

    /** Either method may block, or run other actors, to pause the client at that point. */
    public interface Script {
        Fault before(Verb verb, String key);

        /** Called when the request has taken effect and the client has not yet heard. */
        default void after(Verb verb, String key) {}
    }

    private final ObjectStore store;
    private final List<Supplier<?>> inFlight = Collections.synchronizedList(new ArrayList<>());
    private volatile Script script;
    private volatile int largestUpload = Integer.MAX_VALUE;

    public FaultyStore(ObjectStore store) {
        this(store, (_, _) -> Fault.NONE);
    }

    public FaultyStore(ObjectStore store, Script script) {
        this.store = store;
        this.script = script;
    }

    /** Fails this share of requests, in any of the ways. */
    public static Script randomFaults(RandomGenerator random, double share) {
        return (_, _) ->
                random.nextDouble() < share ? Fault.values()[random.nextInt(1, Fault.values().length)] : Fault.NONE;
    }

    public void follow(Script replacement) {
        script = replacement;
    }

    /** Runs {@code meanwhile} just before the next such request, which then meets the fault. Later requests go well. */
    public void once(Verb verb, String keyPrefix, Runnable meanwhile, Fault fault) {
        var done = new AtomicBoolean();
        follow((actual, key) -> {
            if (actual != verb || !key.startsWith(keyPrefix) || done.getAndSet(true)) {
                return Fault.NONE;
            }
            meanwhile.run();
            return fault;
        });
    }

    /** Refuses larger uploads from now on, as a route that loses full packets does. */
    public void passOnly(int bytes) {
        largestUpload = bytes;
    }

    public int lateRequests() {
        return inFlight.size();
    }

    /** Lets one of the {@link #lateRequests} arrive. */
    public void deliverLate(int index) {
        var _ = inFlight.remove(index).get();
    }

    @Override
    public CreateResult create(String key, byte[] bytes) {
        if (bytes.length > largestUpload) {
            return new CreateResult.Unknown(new StoreException("The upload timed out", null, false));
        }
        try {
            return send(Verb.CREATE, key, () -> store.create(key, bytes));
        } catch (StoreException e) {
            return new CreateResult.Unknown(e);
        }
    }

    @Override
    public Optional<byte[]> get(String key) {
        return send(Verb.GET, key, () -> store.get(key));
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length) {
        return send(Verb.GET, key, () -> store.get(key, offset, length));
    }

    @Override
    public List<ObjectInfo> list(String prefix, String after, int limit) {
        return send(Verb.LIST, prefix, () -> store.list(prefix, after, limit));
    }

    @Override
    public void delete(String key) {
        send(Verb.DELETE, key, () -> {
            store.delete(key);
            return key;
        });
    }

    private <T> T send(Verb verb, String key, Supplier<T> request) {
        Fault fault = script.before(verb, key);
        if (fault == Fault.NONE || fault == Fault.REPLY_LOST) {
            T reply = request.get();
            script.after(verb, key);
            if (fault == Fault.NONE) {
                return reply;
            }
        } else if (fault == Fault.LATE && (verb == Verb.CREATE || verb == Verb.DELETE)) {
            inFlight.add(request);
        }
        throw new StoreException("Injected %s on %s %s".formatted(fault, verb, key));
    }
}
