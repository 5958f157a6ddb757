package io.tidewater.store.s3;

import io.tidewater.base.Environment;
import io.tidewater.store.blob.ByteSink;
import io.tidewater.store.blob.ByteSource;
import io.tidewater.store.blob.Copies;
import io.tidewater.store.blob.Peers;
import io.tidewater.store.blob.Progress;
import io.tidewater.store.namespace.BlobId;
import io.tidewater.store.namespace.Command;
import io.tidewater.store.namespace.NamespaceClient;
import io.tidewater.store.namespace.Outcome;
import io.tidewater.store.namespace.Query;
import io.tidewater.store.namespace.Run;
import io.tidewater.store.namespace.StoredObject;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The store's one bucket: names from the namespace, joined to bytes from the nodes.
 *
 * @param addresses of the nodes' S3 ports, by their names
 */
public record Bucket(
        String name,
        NamespaceClient namespace,
        Copies copies,
        Peers peers,
        Map<String, String> addresses,
        Environment environment) {
    private static final int LARGE_BYTES = 4 << 20;

    /** @param runs for each holder, the run that synced its copy */
    record Upload(StoredObject object, Map<String, Run> runs) {}

    Optional<StoredObject> find(String key, Duration slack) throws IOException {
        return namespace.lookup(key, slack);
    }

    Query.Listing list(Query.ListKeys query) throws IOException {
        return namespace.list(query);
    }

    String holderAddresses(StoredObject object) {
        return object.holders().stream()
                .map(addresses::get)
                .filter(Objects::nonNull)
                .collect(Collectors.joining(","));
    }

    void read(StoredObject object, ByteRange range, ByteSink sink) throws IOException {
        copies.read(object, range.from(), range.to(), sink);
    }

    /** Syncs the bytes on enough nodes. Nobody sees them before {@link #publish}. */
    Upload upload(String key, long size, ByteSource bytes, Supplier<String> md5, Progress progress) throws IOException {
        Supplier<BlobId> ids =
                () -> new BlobId(environment.newId(), peers.membership().generation());
        // The mirror's own client asks for reports of progress, and spreads its uploads over all nodes.
        BlobId blob = progress.isWanted() && size >= LARGE_BYTES ? copies.nearby(ids) : ids.get();
        Map<String, Run> runs = copies.write(blob, size, bytes, progress);
        long now = environment.now().toEpochMilli();
        return new Upload(new StoredObject(key, blob, size, md5.get(), now, List.copyOf(runs.keySet()), 0), runs);
    }

    /** Returns false if the key had to be absent and was not. */
    boolean publish(Upload upload, boolean ifAbsent) throws IOException {
        Outcome outcome = submit(new Command.Put(upload.object(), ifAbsent, upload.runs()));
        return switch (outcome.verdict()) {
            case DONE -> true;
            case REFUSED -> {
                copies.discard(upload.object());
                yield false;
            }
            case UNDERCOPIED -> {
                copies.discard(upload.object());
                throw new IOException("A node that took a copy has been restarted or replaced since");
            }
            case VOID -> throw new IOException("The upload took several minutes and has expired");
        };
    }

    /** If another request replaces the object meanwhile, this one counts as having come just before it. */
    void delete(String key) throws IOException {
        Optional<StoredObject> object = find(key, Duration.ZERO);
        if (object.isPresent()) {
            submit(new Command.Delete(key, object.get().blob()));
        }
    }

    private Outcome submit(Command command) throws IOException {
        Outcome outcome = namespace.submit(command);
        if (outcome.removed() != null) {
            copies.discard(outcome.removed());
        }
        return outcome;
    }
}
