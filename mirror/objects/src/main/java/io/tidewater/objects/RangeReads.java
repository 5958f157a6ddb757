package io.tidewater.objects;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Sends GETs of ranges to one address past the SDK, whose layers are half of a small request's cost. The first goes through the SDK,
 * which shows where they belong. Any reply but the bytes is handed to the SDK, as if it had asked.
 */
final class RangeReads implements SdkHttpClient {
    interface Receiver<T> {
        T receive(SdkHttpResponse head, InputStream body) throws IOException;
    }

    /** What this thread is asking the SDK for, and the reply if that has come already. */
    private record Asked(String path, @Nullable HttpExecuteResponse reply) {}

    private static final ScopedValue<Asked> ASKED = ScopedValue.newInstance();

    private final SdkHttpClient http;
    private final S3Location location;
    private final AwsCredentialsProvider credentials;
    /** A request for the empty key, without headers. */
    private volatile @Nullable SdkHttpRequest pattern;

    RangeReads(SdkHttpClient http, S3Location location, AwsCredentialsProvider credentials) {
        this.http = http;
        this.location = location;
        this.credentials = credentials;
    }

    <T> T get(String key, String range, Receiver<T> receiver, Supplier<T> bySdk) throws IOException {
        String path = SdkHttpUtils.urlEncodeIgnoreSlashes(location.prefix() + key);
        SdkHttpRequest known = pattern;
        if (known == null) {
            return ScopedValue.where(ASKED, new Asked(path, null)).call(bySdk::get);
        }
        SdkHttpRequest request = known.toBuilder()
                .encodedPath(known.encodedPath() + path)
                .putHeader("Range", range)
                .build();
        HttpExecuteResponse reply = http.prepareRequest(HttpExecuteRequest.builder()
                        .request(ReadSigner.signed(request, location, credentials))
                        .build())
                .call();
        try (InputStream body = reply.responseBody().orElse(null)) {
            return body != null && reply.httpResponse().statusCode() == HttpURLConnection.HTTP_PARTIAL
                    ? receiver.receive(reply.httpResponse(), body)
                    : ScopedValue.where(ASKED, new Asked(path, reply)).call(bySdk::get);
        }
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        Asked asked = ASKED.isBound() ? ASKED.get() : null;
        HttpExecuteResponse reply = asked == null ? null : asked.reply;
        if (reply != null) {
            return new ExecutableHttpRequest() {
                @Override
                public HttpExecuteResponse call() {
                    return reply;
                }

                @Override
                public void abort() {}
            };
        }
        if (asked != null) {
            patternOf(request.httpRequest(), asked.path).ifPresent(found -> pattern = found);
        }
        return http.prepareRequest(request);
    }

    /** Empty if the SDK addresses or signs it in some other way, as for an access point. */
    private Optional<SdkHttpRequest> patternOf(SdkHttpRequest sent, String path) {
        String whole = sent.encodedPath();
        return sent.firstMatchingHeader("Authorization")
                .filter(signature -> signature.contains("/%s/s3/aws4_request".formatted(location.region()))
                        && whole.endsWith("/" + path)
                        && sent.numRawQueryParameters() == 0)
                .map(_ -> SdkHttpRequest.builder()
                        .method(SdkHttpMethod.GET)
                        .protocol(sent.protocol())
                        .host(sent.host())
                        .port(sent.port())
                        .encodedPath(whole.substring(0, whole.length() - path.length()))
                        .build());
    }

    @Override
    public String clientName() {
        return http.clientName();
    }

    @Override
    public void close() {
        http.close();
    }
}
