package io.tidewater.store.s3;

import io.tidewater.objects.S3ObjectStore;
import io.tidewater.store.blob.ByteSink;
import io.tidewater.store.blob.HttpBytes;
import io.tidewater.store.blob.Progress;
import io.tidewater.store.namespace.StoredObject;
import io.tidewater.store.s3.S3Error.Code;
import io.tidewater.store.s3.Weather.Fault;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/** Carries out one authenticated request, and sends its reply unless that is an error. */
final class S3Call {
    /** SDKs name the operation in the query, to no effect. */
    private static final String OPERATION_HINT = "x-id";

    /** An upload may run this far ahead of its delay. More would leave the client in silence for too long. */
    private static final long UPLOAD_LEAD_BYTES = 32 << 20;

    /** Honouring these wrongly would be worse than refusing them. */
    private static final List<String> UNSUPPORTED_HEADERS =
            List.of("x-amz-copy-source", "x-amz-write-offset-bytes", "x-amz-server-side-encryption-customer-key");

    private final Bucket bucket;
    private final Weather weather;
    private final S3Request request;
    private final Request http;
    private final Response response;
    private final Weather.Delay delay;
    private final Fault fault;
    private long transferred;

    S3Call(Bucket bucket, Weather weather, S3Request request, Request http, Response response) {
        this.bucket = bucket;
        this.weather = weather;
        this.request = request;
        this.http = http;
        this.response = response;
        this.delay = weather.drawDelay(isRead() && !request.key().isEmpty());
        this.fault = weather.drawFault();
    }

    static String etag(StoredObject object) {
        return '"' + object.md5() + '"';
    }

    void run(Signatures.Signed signed) throws IOException {
        if (!isRead() && !signed.mayWrite) {
            throw Code.AccessDenied.because("This access key may only read.");
        }
        if (!request.bucket().equals(bucket.name())) {
            throw Code.NoSuchBucket.because("This store has one bucket, %s.".formatted(bucket.name()));
        }
        try {
            injectRefusal();
            if (request.key().isEmpty()) {
                callBucket();
            } else {
                callObject(signed);
            }
        } finally {
            awaitTurnToReply();
        }
    }

    private boolean isRead() {
        return request.method().equals("GET") || request.method().equals("HEAD");
    }

    private void callBucket() throws IOException {
        if (request.method().equals("GET") && request.parameter("list-type").equals("2")) {
            requireOnly(ListObjects.PARAMETERS);
            ListObjects list = ListObjects.parse(request);
            Xml reply = list.reply(bucket.list(list.query()));
            awaitTurnToReply();
            send(response, reply);
        } else if (!request.method().equals("HEAD")) {
            throw unsupported();
        }
    }

    private void callObject(Signatures.Signed signed) throws IOException {
        requireOnly(Set.of());
        if (UNSUPPORTED_HEADERS.stream().anyMatch(request.headers()::contains)
                || (!isRead() && request.headers().contains(HttpHeader.IF_MATCH))) {
            throw unsupported();
        }
        switch (request.method()) {
            case "GET", "HEAD" -> get();
            case "PUT" -> put(signed);
            case "DELETE" -> {
                injectLateness();
                bucket.delete(request.key());
                response.setStatus(HttpStatus.NO_CONTENT_204);
            }
            default -> throw unsupported();
        }
    }

    private void get() throws IOException {
        StoredObject object = find();
        try {
            send(object);
        } catch (IOException e) {
            if (e instanceof S3Error || response.isCommitted()) {
                throw e;
            }
            response.reset();
            send(find()); // The bytes may have been deleted, replaced or moved since the lookup.
        }
    }

    private StoredObject find() throws IOException {
        return bucket.find(request.key(), delay.slack())
                .orElseThrow(() -> Code.NoSuchKey.because("The key does not exist."));
    }

    private void send(StoredObject object) throws IOException {
        if (!request.header("if-match").isEmpty() && !matches("if-match", object)) {
            throw Code.PreconditionFailed.because("The object has another ETag.");
        }
        Optional<ByteRange> asked = ByteRange.parse(request.header("range"), object.size());
        ByteRange range = asked.orElse(new ByteRange(0, object.size()));
        response.getHeaders().put(HttpHeader.ETAG, etag(object));
        response.getHeaders().putDate(HttpHeader.LAST_MODIFIED, object.modifiedMillis());
        if (matches("if-none-match", object)) {
            response.setStatus(HttpStatus.NOT_MODIFIED_304);
            return;
        }
        response.getHeaders()
                .put(HttpHeader.ACCEPT_RANGES, "bytes")
                .put(HttpHeader.CONTENT_TYPE, "application/octet-stream")
                .put(HttpHeader.CONTENT_LENGTH, range.to() - range.from());
        if (asked.isPresent()) {
            response.setStatus(HttpStatus.PARTIAL_CONTENT_206);
            String span = "bytes " + range.from() + "-" + (range.to() - 1) + "/" + object.size();
            response.getHeaders().put(HttpHeader.CONTENT_RANGE, span);
            response.getHeaders().put(S3ObjectStore.HOLDERS, bucket.holderAddresses(object));
        }
        if (request.method().equals("GET")) {
            ByteSink client = HttpBytes.sink(response);
            bucket.read(object, range, piece -> {
                transferred += piece.remaining();
                awaitTurnToReply();
                client.write(piece);
            });
        }
    }

    private boolean matches(String header, StoredObject object) {
        return request.header(header).equals("*") || request.header(header).contains(object.md5());
    }

    private void put(Signatures.Signed signed) throws IOException {
        String condition = request.header("if-none-match");
        if (!condition.isEmpty() && !condition.equals("*")) {
            throw unsupported();
        }
        var progress = new Progress(http, response);
        var payload = new Payload(request, signed, progress.of(HttpBytes.source(http)));
        Bucket.Upload upload = bucket.upload(
                request.key(),
                payload.size(),
                sink -> payload.sendTo(piece -> {
                    transferred += piece.remaining();
                    if (transferred > UPLOAD_LEAD_BYTES) {
                        delay.awaitByte(transferred - UPLOAD_LEAD_BYTES);
                    }
                    sink.write(piece);
                }),
                payload::md5,
                progress);
        injectLateness();
        if (!bucket.publish(upload, !condition.isEmpty())) {
            throw Code.PreconditionFailed.because("The key exists.");
        }
        response.getHeaders().put(HttpHeader.ETAG, etag(upload.object()));
    }

    static void send(Response response, Xml document) throws IOException {
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/xml");
        Content.Sink.write(response, true, ByteBuffer.wrap(document.finish()));
    }

    private void requireOnly(Set<String> parameters) throws S3Error {
        if (!request.query().keySet().stream()
                .allMatch(name -> parameters.contains(name) || name.equals(OPERATION_HINT))) {
            throw unsupported();
        }
    }

    private static S3Error unsupported() {
        return Code.NotImplemented.because(
                "This store offers PutObject (with If-None-Match: *), GetObject, HeadObject, DeleteObject,"
                        + " ListObjectsV2 and HeadBucket. It has no multipart uploads, copies or versions.");
    }

    private void injectRefusal() throws S3Error {
        if (!weather.isWithinRate(request.key(), isRead())) {
            throw Code.SlowDown.because("This prefix is over S3's request rate.");
        }
        if (fault == Fault.SLOW_DOWN) {
            throw Code.SlowDown.because("Injected by store.inject_slowdowns.");
        }
        if (fault == Fault.ERROR) {
            boolean conditional = !isRead() && request.headers().contains(HttpHeader.IF_NONE_MATCH);
            throw (conditional ? Code.ConditionalRequestConflict : Code.InternalError)
                    .because("Injected by store.inject_errors.");
        }
    }

    private void injectLateness() {
        if (fault == Fault.LATE_ARRIVAL) {
            hangUp();
            weather.awaitLateArrival();
        }
    }

    private void awaitTurnToReply() {
        delay.awaitByte(transferred);
        if (fault == Fault.LOST_REPLY || fault == Fault.LATE_ARRIVAL) {
            hangUp();
        }
    }

    private void hangUp() {
        http.getConnectionMetaData().getConnection().getEndPoint().close();
    }
}
