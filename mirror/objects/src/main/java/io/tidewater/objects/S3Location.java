package io.tidewater.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.Role;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.profiles.ProfileProperty;

/**
 * Where a mirror lies on an S3 service.
 *
 * @param endpoints equivalent addresses of the service; none means Amazon's
 * @param prefix empty, or ending in a slash
 */
public record S3Location(List<URI> endpoints, String region, String bucket, String prefix) {
    private static final Pattern URL = Pattern.compile("s3://([a-zA-Z0-9._-]+)(?:/+(.*?)/*)?");
    private static final Pattern ENDPOINT =
            Pattern.compile("https?://([\\w.-]+|\\[[\\p{XDigit}:.]+])(:\\d{1,5})?(/[\\w./~-]*)?");

    public static S3Location of(ClusterConfig config) {
        String endpoint = config.get(Settings.STORE_ENDPOINT);
        List<URI> endpoints = endpoint.isEmpty()
                ? config.nodes(Role.STORE).stream()
                        .map(node -> URI.create(ClusterTls.scheme(config) + "://" + node.address()))
                        .toList()
                : List.of(outside(endpoint));
        return parse(config.get(Settings.STORE_URL), endpoints, config.get(Settings.STORE_REGION));
    }

    public static S3Location parse(String url, List<URI> endpoints, String region) {
        Matcher parts = URL.matcher(url);
        if (!parts.matches()) {
            throw new UserError("The store's address must look like s3://bucket/prefix, not '%s'.".formatted(url));
        }
        if (parts.group(1).endsWith("--x-s3")) {
            throw new UserError(
                    "%s is a directory bucket, which does not list keys in order. Use a general purpose bucket."
                            .formatted(parts.group(1)));
        }
        String path = Objects.requireNonNullElse(parts.group(2), "");
        return new S3Location(endpoints, region, parts.group(1), path.isEmpty() ? "" : path + "/");
    }

    /** One for each way to the cluster's bucket. Nodes that have one in common read the same bucket. */
    public static List<String> digestsOfAddresses(ClusterConfig config) {
        String url = config.get(Settings.STORE_URL);
        List<String> ways = of(config).endpoints.stream()
                .map(endpoint -> url + " " + endpoint)
                .toList();
        return (ways.isEmpty() ? List.of(url) : ways)
                .stream().map(S3Location::digest).toList();
    }

    public static String digest(String text) {
        return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, 16);
    }

    /** The region that the chosen AWS profile names. */
    public static Optional<String> profileRegion() {
        return ProfileFile.defaultProfileFile()
                .profile(ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow())
                .flatMap(profile -> profile.property(ProfileProperty.REGION));
    }

    private static URI outside(String endpoint) {
        if (!ENDPOINT.matcher(endpoint).matches()) {
            throw new UserError(
                    "The S3 service's address (AWS_ENDPOINT_URL or store.endpoint) must look like https://host:9000, not '%s'."
                            .formatted(endpoint));
        }
        return URI.create(endpoint);
    }

    /** The name under which other engines find one of the mirror's objects. */
    public String url(String key) {
        return "s3://" + bucket + "/" + prefix + key;
    }
}
