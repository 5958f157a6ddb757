package io.tidewater.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.xml.XmlEscapers;
import com.sun.net.httpserver.HttpExchange;
import io.micrometer.core.instrument.Counter;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.iceberg.Connections.KeyHolder;
import io.tidewater.iceberg.Versions.Pinned;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.MirrorState;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Serves an Iceberg table's files through S3's GET and HEAD. So a packed file looks whole, grants reach the data itself,
 * and readers need no keys to the bucket. Their access key is the ticket that came with the table.
 */
final class FileGateway {
    private static final Pattern PATH = Pattern.compile("/" + Versions.BUCKET + "/([^/]+/[^/]+)/.+");
    private static final Pattern ACCESS_KEY = Pattern.compile("Credential=(\\w+)/");
    private static final Pattern RANGE = Pattern.compile("bytes=(?:(\\d{1,18})-(\\d{1,18})?|-(\\d{1,18}))");
    private static final String MANIFEST_SUFFIX = ".avro";
    private static final int HTTP_RANGE_NOT_SATISFIABLE = 416;
    private static final int PIECE_BYTES = 8 << 20;
    private static final int LEAST_PIECE_BYTES = 1 << 20;

    private record Span(int from, int to) {}

    record Opened(Content content, Readers.Reader reader) {}

    private final Environment environment;
    private final ObjectStore store;
    private final Versions versions;
    private final Connections connections;
    private final Readers readers;
    private final Counter bytesServed;

    FileGateway(NodeContext context, ObjectStore store, Versions versions, Connections connections, Readers readers) {
        this.readers = readers;
        this.connections = connections;
        this.environment = context.environment();
        this.bytesServed =
                context.metrics().counter("catalog_file_bytes", "Bytes of files served to Iceberg's clients.");
        this.store = store;
        this.versions = versions;
    }

    void handle(HttpExchange exchange) throws IOException {
        Matcher key = ACCESS_KEY.matcher(CatalogServer.header(exchange, "Authorization"));
        Content content = open(
                        exchange.getRequestURI().getPath(),
                        key.find() ? key.group(1) : "",
                        !CatalogServer.isHead(exchange))
                .content();
        if (CatalogServer.isHead(exchange)) {
            exchange.getResponseHeaders().set("Content-Length", Integer.toString(content.length()));
            Visits.current().awaitClient();
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, -1);
            return;
        }
        String range = exchange.getRequestHeaders().getFirst("Range");
        Span span = range == null ? new Span(0, content.length()) : span(range, content.length());
        Visits.Visit visit = Visits.current();
        for (int at = span.from(); at < span.to(); ) {
            try (Allowance.Held room = visit.downloadMemory(Math.min(PIECE_BYTES, span.to() - at), LEAST_PIECE_BYTES)) {
                visit.work();
                byte[] piece = piece(content, at, room.bytes());
                // The status waits for the first piece, so that an expired file gives an error and not a cut stream.
                if (at == span.from()) {
                    visit.awaitClient();
                    sendHeaders(exchange, range != null, span, content.length());
                }
                visit.download(exchange.getResponseBody(), piece);
                at += piece.length;
            }
        }
    }

    private static void sendHeaders(HttpExchange exchange, boolean ranged, Span span, int length) throws IOException {
        if (ranged) {
            exchange.getResponseHeaders()
                    .set("Content-Range", "bytes %d-%d/%d".formatted(span.from(), span.to() - 1, length));
        }
        exchange.sendResponseHeaders(
                ranged ? HttpURLConnection.HTTP_PARTIAL : HttpURLConnection.HTTP_OK, span.to() - span.from());
    }

    static void refuse(HttpExchange exchange, Refusal refusal) throws IOException {
        // PyArrow receives an error into the buffer meant for the file, and parses on into its old contents up to a
        // NUL.
        String end = CatalogServer.header(exchange, "User-Agent").startsWith("aws-sdk-cpp") ? "\0" : "";
        CatalogServer.send(
                exchange,
                refusal.status,
                "application/xml",
                "<Error><Code>%s</Code><Message>%s</Message></Error>%s"
                        .formatted(
                                refusal.type,
                                XmlEscapers.xmlContentEscaper().escape(String.valueOf(refusal.getMessage())),
                                end)
                        .getBytes(UTF_8));
    }

    /** @param reading whether its bytes are read here and now */
    Opened open(String path, String accessKey, boolean reading) {
        Matcher folder = PATH.matcher(path);
        Pinned pinned = (folder.matches() ? Pinned.ofFolder(folder.group(1)) : Optional.<Pinned>empty())
                .orElseThrow(FileGateway::denied);
        KeyHolder holder = connections.withAccessKey(accessKey, pinned).orElseThrow(FileGateway::denied);
        IcebergTable table = versions.table(pinned);
        if (!holder.reader().grants().owner()
                && !readers.mayGoOn(holder.reader(), versions.at(pinned.version()), pinned.relation())) {
            throw denied();
        }
        Content content = table.files().get("s3:/" + path);
        if (content == null) {
            throw new Refusal(HttpURLConnection.HTTP_NOT_FOUND, "NoSuchKey", "The table has no such file.");
        }
        Optional<MirrorState> planned = reading && path.endsWith(MANIFEST_SUFFIX)
                ? Optional.of(versions.at(pinned.version()))
                : Optional.empty();
        if (holder.client() instanceof Client.Moving(String _, Connection connection)) {
            connection.heard();
            planned.ifPresent(state -> connection.plan(pinned.relation(), state, pinned.forPython()));
        }
        return new Opened(content, holder.reader());
    }

    Optional<Extent> inBucket(Content content) {
        try {
            return content.inBucket(environment, store);
        } catch (MissingFileException _) {
            throw Versions.expired();
        }
    }

    /** The header that opens files with this key. */
    static String authorization(String accessKey) {
        return "AWS4-HMAC-SHA256 Credential=%s/".formatted(accessKey);
    }

    static Refusal denied() {
        return new Refusal(
                HttpURLConnection.HTTP_FORBIDDEN,
                "AccessDenied",
                "Use the S3 settings that the catalog sent with this table. They end with the grant or the token.");
    }

    private byte[] piece(Content content, int from, int count) {
        try {
            byte[] piece = content.read(environment, store, from, count);
            bytesServed.increment(piece.length);
            return piece;
        } catch (MissingFileException _) {
            throw Versions.expired();
        }
    }

    private static Span span(String header, int length) {
        Matcher range = RANGE.matcher(header);
        if (range.matches()) {
            long from = range.group(1) != null
                    ? Long.parseLong(range.group(1))
                    : Math.max(0, length - Long.parseLong(range.group(3)));
            long to = range.group(2) != null ? Math.min(length, Long.parseLong(range.group(2)) + 1) : length;
            if (from < to) {
                return new Span((int) from, (int) to);
            }
        }
        throw new Refusal(HTTP_RANGE_NOT_SATISFIABLE, "InvalidRange", "The file has %d bytes.".formatted(length));
    }
}
