package io.tidewater.objects;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import io.tidewater.base.Outage;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Spreads requests over a service's addresses, away from those that have just failed or have gone quiet. */
final class Endpoints implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);
    /** With several addresses, giving up on a silent one early costs only a retry. */
    static final Duration USUAL_SILENCE = Duration.ofSeconds(2);

    private static final Duration SILENCE_ALONE = Duration.ofSeconds(15);
    /** A blocked write goes on only once the peer has read a third of the socket's buffer, which can be megabytes. */
    private static final Duration LEAST_STALL = Duration.ofSeconds(10);

    private static final int STALLS_PER_CALL = 6;
    private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final int MAX_CONNECTIONS = 512;

    private static final int REMEMBERED_OBJECTS = 32_768;

    private final SdkHttpClient http;
    private final List<Endpoint> all;
    private final Cache<String, List<Endpoint>> holders =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED_OBJECTS).build();
    private final long shunNanos;
    private final Outage outage = new Outage();
    private volatile @Nullable RuntimeException unanswered;

    /** The ways to ask one address. */
    record Clients(S3Client sdk, AbsentKeys absentKeys, RangeReads ranges) {}

    private static final class Endpoint {
        final String address;
        final Supplier<Clients> clients;
        final AtomicInteger inFlight = new AtomicInteger();
        volatile long lastProgress = System.nanoTime();
        volatile long shunnedUntil = System.nanoTime();
        volatile boolean suspect;

        Endpoint(String address, Supplier<Clients> clients) {
            this.address = address;
            this.clients = Suppliers.memoize(clients::get);
        }

        /** One request at a time finds out whether a suspect has come back. */
        boolean looksWell(long now) {
            return now - shunnedUntil >= 0 && (inFlight.get() == 0 || (!suspect && now - lastProgress < QUIET_NANOS));
        }
    }

    /** @param silence how long one of several addresses may leave a request unanswered */
    Endpoints(S3Location location, AwsCredentialsProvider credentials, @Nullable TrustManager trust, Duration silence) {
        shunNanos = silence.toNanos() * 3 / 2;
        Duration timeout = location.endpoints().size() > 1 ? silence : SILENCE_ALONE;
        Duration stall = Comparators.max(timeout, LEAST_STALL);
        http = new HangUpAfterRefusal(new Deadlines(
                Apache5HttpClient.builder()
                        .tlsTrustManagersProvider(trust == null ? null : () -> new TrustManager[] {trust})
                        .maxConnections(MAX_CONNECTIONS)
                        .connectionTimeout(CONNECT_TIMEOUT)
                        .expectContinueEnabled(false)
                        .socketTimeout(timeout)
                        .build(),
                stall,
                stall.multipliedBy(STALLS_PER_CALL)));
        all = location.endpoints().isEmpty()
                ? List.of(new Endpoint("", () -> clients(http, location, null, credentials)))
                : location.endpoints().stream()
                        .map(uri -> new Endpoint(uri.getAuthority(), () -> clients(http, location, uri, credentials)))
                        .toList();
    }

    /** Takes a reply's {@link S3ObjectStore#HOLDERS}. */
    void noteHolders(String key, String addresses) {
        holders.put(
                key,
                Splitter.on(',')
                        .splitToStream(addresses)
                        .flatMap(address -> all.stream().filter(endpoint -> endpoint.address.equals(address)))
                        .toList());
    }

    /**
     * While no address answers, most calls are not sent, and fail as the last one did.
     *
     * @param reads the object whose bytes it reads, if it is best sent to one of their holders
     */
    <T> T call(@Nullable String reads, Function<Clients, T> request) {
        if (!outage.admits(System.nanoTime())) {
            throw Objects.requireNonNull(unanswered);
        }
        Endpoint endpoint = chooseFor(reads);
        if (endpoint.inFlight.getAndIncrement() == 0) {
            endpoint.lastProgress = System.nanoTime();
        }
        boolean failed = false;
        try {
            T answer = request.apply(endpoint.clients.get());
            outage.answered();
            return answer;
        } catch (S3Exception e) {
            // A server's error may concern one key or all, so it neither begins an outage nor ends one.
            failed = e.statusCode() >= 500;
            if (!failed) {
                outage.answered();
            }
            throw e;
        } catch (SdkClientException | UncheckedIOException e) {
            failed = true;
            unanswered = e;
            outage.failed(System.nanoTime());
            throw e;
        } finally {
            endpoint.lastProgress = System.nanoTime();
            endpoint.shunnedUntil = endpoint.lastProgress + (failed ? shunNanos : 0);
            endpoint.suspect = failed;
            endpoint.inFlight.decrementAndGet();
        }
    }

    @Override
    public void close() {
        http.close();
    }

    /** Where a read of the object would be sent now, as host and port. Empty for Amazon's own address. */
    String addressFor(String key) {
        return chooseFor(key).address;
    }

    private Endpoint chooseFor(@Nullable String reads) {
        return Optional.ofNullable(reads)
                .map(holders::getIfPresent)
                .flatMap(Endpoints::leastBusy)
                .orElseGet(() -> {
                    List<Endpoint> shuffled = new ArrayList<>(all);
                    Collections.shuffle(shuffled, ThreadLocalRandom.current());
                    return leastBusy(shuffled).orElse(shuffled.getFirst());
                });
    }

    /** The first of them, so that one page cache serves an object. A hedge goes elsewhere, and a slow node gets little. */
    private static Optional<Endpoint> leastBusy(List<Endpoint> among) {
        long now = System.nanoTime();
        return among.stream()
                .filter(endpoint -> endpoint.looksWell(now))
                .min(Comparator.comparingInt(endpoint -> endpoint.inFlight.get()));
    }

    private static Clients clients(
            SdkHttpClient http, S3Location location, @Nullable URI endpoint, AwsCredentialsProvider credentials) {
        var ranges = new RangeReads(http, location, credentials);
        var absentKeys = new AbsentKeys(ranges);
        S3Client sdk = S3Client.builder()
                .httpClient(absentKeys)
                .region(Region.of(location.region()))
                .credentialsProvider(credentials)
                .endpointOverride(endpoint)
                .forcePathStyle(endpoint != null)
                .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                // Not every S3 service takes the SDK's trailing checksums, so UploadHeaders sends one in front.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                // A hidden retry would turn a lost reply into a 412 against our own object.
                .overrideConfiguration(overrides -> overrides.retryStrategy(AwsRetryStrategy.doNotRetry()))
                .build();
        return new Clients(sdk, absentKeys, ranges);
    }
}
