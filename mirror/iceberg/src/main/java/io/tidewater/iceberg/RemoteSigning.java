package io.tidewater.iceberg;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sun.net.httpserver.HttpExchange;
import io.tidewater.base.Json;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.ReadSigner;
import io.tidewater.objects.ReadSigner.SignedRead;
import io.tidewater.table.state.Extent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Iceberg's remote signing. A client asks before each request for a file, and goes where the answer says. That is the bucket
 * if the file is large, is a whole object and is served as stored, and otherwise the {@link FileGateway}. A signature
 * opens all of an object, so it is never given for a pack, or for a file that holds a dropped column. Nor can it be
 * taken back, so only the owner gets one.
 */
final class RemoteSigning {
    private static final Pattern KEY_AND_FILE = Pattern.compile("/(\\w+)(/.*)");

    /** Less is not worth a look at the object's size. */
    private static final int LARGE_BYTES = 1 << 20;

    private static final int REMEMBERED_FILES = 100_000;

    @JsonIgnoreProperties(ignoreUnknown = true)
    record Request(String method, URI uri, Map<String, List<String>> headers) {
        Request {
            if (!Set.of("GET", "HEAD").contains(method) || uri.getPath() == null) {
                throw new IllegalArgumentException();
            }
            headers = Map.copyOf(headers);
        }
    }

    private final FileGateway gateway;
    private final ObjectStore store;
    private final ReadSigner signer;
    private final Cache<Extent, Boolean> whole =
            Caffeine.newBuilder().maximumSize(REMEMBERED_FILES).build();

    RemoteSigning(FileGateway gateway, ObjectStore store, ReadSigner signer) {
        this.gateway = gateway;
        this.store = store;
        this.signer = signer;
    }

    /** Iceberg's releases choose different paths for the signer, but all tell it the file's address. So that carries the key. */
    static Map<String, String> settings(String endpoint, String accessKey) {
        return Map.of("s3.remote-signing-enabled", "true", "s3.endpoint", endpoint + "/" + accessKey);
    }

    static boolean isAsked(HttpExchange exchange) {
        return exchange.getRequestMethod().equals("POST")
                && exchange.getRequestURI().getPath().endsWith("/sign");
    }

    void handle(HttpExchange exchange) throws IOException {
        Request request = parse(exchange.getRequestBody().readAllBytes());
        Matcher address = KEY_AND_FILE.matcher(request.uri().getRawPath());
        if (!address.matches()) {
            throw FileGateway.denied();
        }
        String accessKey = address.group(1);
        String path = address.group(2);
        FileGateway.Opened opened = gateway.open(path, accessKey, false);
        SignedRead answer = Optional.of(opened.content())
                .filter(_ -> opened.reader().grants().owner())
                .filter(it -> request.method().equals("GET") && it.length() >= LARGE_BYTES)
                .flatMap(gateway::inBucket)
                .filter(this::isWhole)
                .map(file -> signer.sign(file.object(), request.headers()))
                .orElseGet(() -> new SignedRead(
                        request.uri().resolve(path),
                        Map.of("Authorization", List.of(FileGateway.authorization(accessKey)))));
        CatalogServer.send(exchange, HttpURLConnection.HTTP_OK, "application/json", Json.bytes(answer));
    }

    private static Request parse(byte[] body) {
        try {
            return Json.parse(body, Request.class);
        } catch (UncheckedIOException _) {
            throw new Refusal(
                    HttpURLConnection.HTTP_BAD_REQUEST,
                    "BadRequestException",
                    "Only a GET or HEAD is signed, given as JSON with its method, uri and headers. The mirror is read-only.");
        }
    }

    /** The logs do not say what else an object holds, so the store is asked for its size. */
    private boolean isWhole(Extent file) {
        return file.offset() == 0
                && whole.get(
                        file,
                        _ -> store.list(file.object(), "", 1).contains(new ObjectInfo(file.object(), file.length())));
    }
}
