package io.tidewater.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.Gauges;
import io.tidewater.base.Metrics;
import io.tidewater.base.Role;
import io.tidewater.base.Secret;
import io.tidewater.base.Settings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntFunction;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** An {@link ObjectStore} on any S3 service, the built-in one included. */
public final class S3ObjectStore implements ObjectStore, AutoCloseable {
    /**
     * A header of the built-in store's replies: the addresses of the nodes that have the object on their own disks. Any other
     * node has to fetch it from them, which about triples the store's work.
     */
    public static final String HOLDERS = "Tidewater-Holders";

    private enum Operation {
        GET,
        PUT,
        LIST,
        DELETE
    }

    private static final int MAX_KEYS_PER_PAGE = 1000;
    private static final int HTTP_RANGE_NOT_SATISFIABLE = 416;

    private static final int SENT_AT_ONCE_BYTES = 64 << 10;

    /**
     * Keys whose large upload has just failed. A service may answer the next one with 412 and hang up while the client
     * is still sending, so that no attempt would ever learn that the first had landed.
     */
    private final Set<String> cutOff = Collections.newSetFromMap(
            CacheBuilder.newBuilder().maximumSize(1000).<String, Boolean>build().asMap());

    private final S3Location location;
    private final AwsCredentialsProvider credentials;
    private final Endpoints endpoints;
    private final UploadHeaders uploadHeaders;
    private final LongAdder requests = new LongAdder();
    private final LongAdder failures = new LongAdder();
    private final Map<Operation, Timer> times = new ConcurrentHashMap<>();
    private final LongAdder objectsCreated = new LongAdder();
    private final LongAdder bytesCreated = new LongAdder();
    private final LongAdder bytesFetched = new LongAdder();
    private volatile long answeredNanos = System.nanoTime();

    public S3ObjectStore(S3Location location, AwsCredentialsProvider credentials) {
        this(location, credentials, null, Endpoints.USUAL_SILENCE, UploadHeaders.NONE);
    }

    /** @param trust null for the authorities that the JVM trusts */
    private S3ObjectStore(
            S3Location location,
            AwsCredentialsProvider credentials,
            @Nullable TrustManager trust,
            Duration silence,
            UploadHeaders uploadHeaders) {
        this.uploadHeaders = uploadHeaders;
        this.location = location;
        this.credentials = credentials;
        this.endpoints = new Endpoints(location, credentials, trust, silence);
    }

    /** Uses the cluster's keys if it has any, and otherwise the usual AWS settings. */
    public static S3ObjectStore open(ClusterConfig config) {
        return open(config, S3Location.of(config));
    }

    /** Like {@link #open(ClusterConfig)}, through only some of the store's addresses. */
    public static S3ObjectStore open(ClusterConfig config, S3Location location) {
        boolean builtIn = config.get(Settings.STORE_ENDPOINT).isEmpty()
                && !config.nodes(Role.STORE).isEmpty();
        TrustManager trust = builtIn && ClusterTls.isRequired(config)
                ? ClusterTls.forClient(config).trustManager()
                : null;
        // Nodes that are given longer to hear from their leader are slow, and a request sent again would slow them
        // more.
        Duration silence = Comparators.max(
                Endpoints.USUAL_SILENCE,
                builtIn ? config.get(Settings.ELECTION_TIMEOUT).multipliedBy(4) : Duration.ZERO);
        return new S3ObjectStore(location, credentials(config), trust, silence, UploadHeaders.of(config));
    }

    public static AwsCredentialsProvider credentials(ClusterConfig config) {
        return config.secrets().containsKey(Secret.STORE_ACCESS_KEY)
                ? StaticCredentialsProvider.create(AwsBasicCredentials.create(
                        config.secret(Secret.STORE_ACCESS_KEY), config.secret(Secret.STORE_SECRET_KEY)))
                : DefaultCredentialsProvider.builder().build();
    }

    @Override
    public CreateResult create(String key, byte[] bytes) {
        try {
            if (cutOff.remove(key) && get(key, 0, 1).isPresent()) {
                return new CreateResult.Exists();
            }
            return call(Operation.PUT, key, client -> put(client, key, bytes));
        } catch (StoreException e) {
            if (bytes.length > SENT_AT_ONCE_BYTES && !e.permanent()) {
                cutOff.add(key);
            }
            return new CreateResult.Unknown(e);
        }
    }

    @Override
    public Optional<byte[]> get(String key) {
        return call(Operation.GET, key, null, clients -> {
            try {
                return clients.absentKeys()
                        .askAgain(key)
                        .map(AbsentKeys.Answer::object)
                        .orElseGet(() -> ScopedValue.where(AbsentKeys.WANTED, key)
                                .call(() -> fetch(clients.sdk(), key, null, byte[]::new)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length) {
        return get(key, offset, length, byte[]::new);
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length, IntFunction<byte[]> arrays) {
        String range = "bytes=" + offset + "-" + (offset + length - 1);
        var sent = new AtomicInteger();
        IntFunction<byte[]> noting = size -> {
            sent.set(size);
            return arrays.apply(size);
        };
        Optional<byte[]> bytes = call(Operation.GET, key, key, clients -> {
            try {
                return clients.ranges()
                        .get(
                                key,
                                range,
                                (head, body) -> receive(key, head, body, noting),
                                () -> fetch(clients.sdk(), key, range, noting));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } catch (S3Exception e) {
                if (e.statusCode() != HTTP_RANGE_NOT_SATISFIABLE) {
                    throw e;
                }
                sent.set(0);
                return Optional.of(new byte[0]);
            }
        });
        if (bytes.isPresent() && sent.get() != length) {
            throw new StoreException.PastTheEnd(key, offset, length);
        }
        return bytes;
    }

    @Override
    public List<ObjectInfo> list(String prefix, String after, int limit) {
        List<ObjectInfo> objects = new ArrayList<>();
        ListObjectsV2Response page = null;
        // S3 may return a short page, or an empty one, before the end.
        while (objects.size() < limit && (page == null || Boolean.TRUE.equals(page.isTruncated()))) {
            String token = page == null ? null : page.nextContinuationToken();
            page = call(
                    Operation.LIST,
                    prefix,
                    client -> client.listObjectsV2(request -> request.bucket(location.bucket())
                            .prefix(location.prefix() + prefix)
                            .startAfter(after.isEmpty() ? null : location.prefix() + after)
                            .encodingType("url")
                            .continuationToken(token)
                            .maxKeys(Math.min(MAX_KEYS_PER_PAGE, limit - objects.size()))));
            boolean more = Boolean.TRUE.equals(page.isTruncated());
            if (page.isTruncated() == null || (more && page.nextContinuationToken() == null)) {
                throw new StoreException("%s sent an incomplete listing of %s.".formatted(location.url(""), prefix));
            }
            for (S3Object object : page.contents()) {
                String key = object.key().substring(location.prefix().length());
                requireOrder(objects.isEmpty() ? after : objects.getLast().key(), key);
                objects.add(new ObjectInfo(key, object.size()));
            }
        }
        return objects;
    }

    @Override
    public void delete(String key) {
        call(Operation.DELETE, key, client -> {
            try {
                return client.deleteObject(
                        request -> request.bucket(location.bucket()).key(location.prefix() + key));
            } catch (NoSuchKeyException absent) {
                return absent; // Amazon's answers as if it had been there, and some others do not.
            }
        });
    }

    public void register(Metrics metrics) {
        for (Operation operation : Operation.values()) {
            times.put(
                    operation,
                    metrics.histogram(
                            "client_store_request_duration",
                            "Time of requests to the store.",
                            Tags.of("operation", operation.name())));
        }
        metrics.watch("client_store_failures_total", "Requests to the store that failed.", failures::sum);
        metrics.watch(Gauges.STORE_REQUESTS, "Requests sent to the store.", requests::sum);
        metrics.watch(
                Gauges.STORE_SILENCE_SECONDS,
                "Time since the store last answered.",
                () -> Duration.ofNanos(System.nanoTime() - answeredNanos).toSeconds());
        metrics.watch(Gauges.OBJECTS_CREATED, "Objects created in the store.", objectsCreated::sum);
        metrics.watch(Gauges.BYTES_CREATED, "Bytes written to the store.", bytesCreated::sum);
        metrics.watch(Gauges.BYTES_FETCHED, "Bytes read from the store.", bytesFetched::sum);
    }

    public ReadSigner readSigner() {
        return new ReadSigner(location, credentials, endpoints);
    }

    @Override
    public void close() {
        endpoints.close();
    }

    /** The head of a log is found by listing, so a wrong order would be a wrong answer. */
    private void requireOrder(String previous, String key) {
        if (!previous.isEmpty() && Arrays.compareUnsigned(previous.getBytes(UTF_8), key.getBytes(UTF_8)) >= 0) {
            throw new StoreException(
                    "%s does not list keys in order, so it cannot hold a mirror. On S3, use a general purpose bucket."
                            .formatted(location.url("")),
                    null,
                    true);
        }
    }

    private CreateResult put(S3Client client, String key, byte[] bytes) {
        try {
            client.putObject(
                    request -> request.bucket(location.bucket())
                            .key(location.prefix() + key)
                            .ifNoneMatch("*")
                            .applyMutation(builder -> uploadHeaders.addTo(builder, bytes))
                            // The built-in store then reports progress, so that a slow upload is not taken for a lost
                            // one.
                            .overrideConfiguration(extra -> extra.putHeader("Prefer", "processing")),
                    RequestBody.fromContentProvider(
                            () -> new ByteArrayInputStream(bytes), bytes.length, "application/octet-stream"));
        } catch (S3Exception e) {
            // Only 412 says that the key is taken. A 409 means that another request got in the way.
            if (e.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED) {
                return new CreateResult.Exists();
            }
            throw e;
        }
        objectsCreated.increment();
        bytesCreated.add(bytes.length);
        return new CreateResult.Created();
    }

    private Optional<byte[]> fetch(S3Client client, String key, @Nullable String range, IntFunction<byte[]> arrays) {
        try (ResponseInputStream<GetObjectResponse> body = client.getObject(request ->
                request.bucket(location.bucket()).key(location.prefix() + key).range(range))) {
            SdkHttpResponse head = body.response().sdkHttpResponse();
            return AbsentKeys.isAbsent(head) ? Optional.empty() : receive(key, head, body, arrays);
        } catch (NoSuchKeyException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Optional<byte[]> receive(String key, SdkHttpResponse head, InputStream body, IntFunction<byte[]> arrays)
            throws IOException {
        head.firstMatchingHeader(HOLDERS).ifPresent(addresses -> endpoints.noteHolders(key, addresses));
        int size = head.firstMatchingHeader("Content-Length")
                .map(Ints::tryParse)
                .orElseThrow(() -> new IOException("The reply does not say how long it is"));
        byte[] bytes = arrays.apply(size);
        ByteStreams.readFully(body, bytes, 0, size);
        bytesFetched.add(size);
        return Optional.of(bytes);
    }

    private <T> T call(Operation operation, String key, Function<S3Client, T> request) {
        return call(operation, key, null, clients -> request.apply(clients.sdk()));
    }

    private <T> T call(
            Operation operation, String key, @Nullable String reads, Function<Endpoints.Clients, T> request) {
        requests.increment();
        long startNanos = System.nanoTime();
        try {
            T answer = endpoints.call(reads, request);
            answeredNanos = System.nanoTime();
            return answer;
        } catch (S3Exception e) {
            failures.increment();
            int status = e.statusCode();
            String code = e.awsErrorDetails().errorCode();
            String message = "%s answered %s with %d %s: %s"
                    .formatted(
                            location.url(""),
                            operation + " " + key,
                            status,
                            code,
                            e.awsErrorDetails().errorMessage());
            if (status == HttpStatusCode.THROTTLING || "SlowDown".equals(code)) {
                throw new StoreException.Throttled(message, e);
            }
            boolean permanent = status == HttpURLConnection.HTTP_UNAUTHORIZED
                    || status == HttpURLConnection.HTTP_FORBIDDEN
                    || status == HttpURLConnection.HTTP_NOT_FOUND
                    || status == HttpURLConnection.HTTP_MOVED_PERM;
            throw new StoreException(message, e, permanent);
        } catch (SdkException | UncheckedIOException e) {
            failures.increment();
            throw new StoreException(
                    "%s cannot be reached (%s)"
                            .formatted(
                                    location.url(""), Throwables.getRootCause(e).getMessage()),
                    e,
                    false);
        } finally {
            Timer timer = times.get(operation);
            if (timer != null) {
                timer.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
            }
        }
    }
}
