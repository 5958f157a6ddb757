package io.tidewater.store.blob;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.store.namespace.BlobId;
import io.tidewater.store.namespace.Run;
import java.io.IOException;
import java.security.MessageDigest;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Serves this node's copies to the other store nodes, at {@code /BLOB}. PUT stores a file, GET returns a checked range,
 * POST checks the whole copy, and DELETE removes one that the namespace has dropped.
 */
public final class BlobHandler extends Handler.Abstract {
    static final String SIZE = "Blob-Size";
    static final String FROM = "Blob-From";
    static final String TO = "Blob-To";
    /** In the reply to a PUT: the run whose disk has the copy. */
    static final String RUN = "Blob-Run";

    private final Disk disk;
    private final Tenure tenure;
    private final byte[] token;

    public BlobHandler(Disk disk, Tenure tenure, String token) {
        this.tenure = tenure;
        this.disk = disk;
        this.token = token.getBytes(UTF_8);
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
        String offered = request.getHeaders().get(HttpHeader.AUTHORIZATION);
        if (offered == null || !MessageDigest.isEqual(token, offered.getBytes(UTF_8))) {
            response.setStatus(HttpStatus.FORBIDDEN_403);
            callback.succeeded();
            return true;
        }
        try {
            serve(request, response);
            callback.succeeded();
        } catch (IOException | IllegalArgumentException e) {
            if (response.isCommitted()) {
                callback.failed(e);
            } else {
                response.reset();
                response.setStatus(HttpStatus.CONFLICT_409);
                callback.succeeded();
            }
        }
        return true;
    }

    private void serve(Request request, Response response) throws IOException {
        HttpFields headers = request.getHeaders();
        var blob = new Blob(BlobId.parse(request.getHttpURI().getPath().substring(1)), headers.getLongField(SIZE));
        switch (request.getMethod()) {
            case "PUT" -> receive(blob, request, response);
            case "GET" -> send(blob, headers.getLongField(FROM), headers.getLongField(TO), response);
            case "POST" -> check(blob);
            case "DELETE" -> disk.delete(blob.id());
            default -> response.setStatus(HttpStatus.METHOD_NOT_ALLOWED_405);
        }
    }

    private void receive(Blob blob, Request request, Response response) throws IOException {
        Run run = requireRun();
        disk.receive(blob, new Progress(request, response).of(HttpBytes.source(request)));
        response.getHeaders().put(RUN, run.toString());
    }

    private Run requireRun() throws IOException {
        return tenure.run().orElseThrow(() -> new IOException("This process does not have its node's name"));
    }

    private void send(Blob blob, long from, long to, Response response) throws IOException {
        response.getHeaders().put(HttpHeader.CONTENT_LENGTH, to - from);
        try (BlobReader reader = disk.open(blob)) {
            reader.send(from, to, HttpBytes.sink(response));
        } catch (IOException e) {
            disk.suspect(blob.id());
            throw e;
        }
    }

    private void check(Blob blob) throws IOException {
        requireRun();
        if (!disk.vouchFor(blob)) {
            disk.suspect(blob.id());
            throw new IOException("No sound copy of " + blob.id());
        }
    }
}
