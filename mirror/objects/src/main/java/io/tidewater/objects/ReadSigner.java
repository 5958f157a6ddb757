package io.tidewater.objects;

import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.S3Utilities;

/** Signs a GET of one of the mirror's objects for somebody who has no key. S3 honours it for 15 minutes, for any range. */
public final class ReadSigner {
    public record SignedRead(URI uri, Map<String, List<String>> headers) {}

    private final S3Location location;
    private final AwsCredentialsProvider credentials;
    private final Endpoints endpoints;
    private final S3Utilities urls;

    ReadSigner(S3Location location, AwsCredentialsProvider credentials, Endpoints endpoints) {
        this.endpoints = endpoints;
        this.location = location;
        this.credentials = credentials;
        urls = S3Utilities.builder()
                .region(Region.of(location.region()))
                .s3Configuration(S3Configuration.builder()
                        .pathStyleAccessEnabled(!location.endpoints().isEmpty())
                        .build())
                .build();
    }

    /** @param headers those that the reader will send. S3 wants its own among them signed. */
    public SignedRead sign(String key, Map<String, List<String>> headers) {
        String address = endpoints.addressFor(key);
        URI endpoint = location.endpoints().stream()
                .filter(known -> known.getAuthority().equals(address))
                .findFirst()
                .orElse(null);
        URI uri = URI.create(urls.getUrl(url -> url.bucket(location.bucket())
                        .key(location.prefix() + key)
                        .endpoint(endpoint))
                .toString());
        SdkHttpRequest.Builder get =
                SdkHttpRequest.builder().method(SdkHttpMethod.GET).uri(uri);
        headers.forEach((name, values) -> {
            if (name.toLowerCase(Locale.ROOT).startsWith("x-amz-")) {
                get.putHeader(name, values);
            }
        });
        try {
            return new SignedRead(
                    uri, signed(get.build(), location, credentials).headers());
        } catch (SdkException e) {
            throw new StoreException(
                    "There are no credentials for %s: %s".formatted(location.url(""), e.getMessage()), e, false);
        }
    }

    static SdkHttpRequest signed(SdkHttpRequest get, S3Location location, AwsCredentialsProvider credentials) {
        return AwsV4HttpSigner.create()
                .sign(request -> request.identity(credentials.resolveCredentials())
                        .request(get)
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, location.region())
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
                .request();
    }
}
