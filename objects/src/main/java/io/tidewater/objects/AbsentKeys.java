package io.tidewater.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * Shows the SDK a GET of an absent key as an empty success with a mark. Readers ask for absent keys hundreds of times a
 * second, and the SDK would load an XML parser and build several exceptions for each.
 */
record AbsentKeys(SdkHttpClient http) implements SdkHttpClient {
    private static final String NO_SUCH_KEY = "<Code>NoSuchKey</Code>";
    private static final String MARK = "NoSuchKey, not an error";
    private static final int MAX_ERROR_BYTES = 64 << 10;

    static boolean isAbsent(SdkHttpResponse response) {
        return response.statusText().filter(MARK::equals).isPresent();
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        ExecutableHttpRequest prepared = http.prepareRequest(request);
        if (request.httpRequest().method() != SdkHttpMethod.GET
                || request.httpRequest().numRawQueryParameters() > 0) {
            return prepared;
        }
        return new ExecutableHttpRequest() {
            @Override
            public HttpExecuteResponse call() throws IOException {
                return marked(prepared.call());
            }

            @Override
            public void abort() {
                prepared.abort();
            }
        };
    }

    private static HttpExecuteResponse marked(HttpExecuteResponse reply) throws IOException {
        if (reply.httpResponse().statusCode() != HttpURLConnection.HTTP_NOT_FOUND
                || reply.responseBody().isEmpty()) {
            return reply;
        }
        byte[] error;
        try (InputStream body = reply.responseBody().get()) {
            error = body.readNBytes(MAX_ERROR_BYTES);
        }
        if (!new String(error, UTF_8).contains(NO_SUCH_KEY)) {
            return withBody(reply.httpResponse(), error);
        }
        return withBody(
                SdkHttpResponse.builder()
                        .statusCode(HttpURLConnection.HTTP_OK)
                        .statusText(MARK)
                        .build(),
                new byte[0]);
    }

    private static HttpExecuteResponse withBody(SdkHttpResponse response, byte[] body) {
        return HttpExecuteResponse.builder()
                .response(response)
                .responseBody(AbortableInputStream.create(new ByteArrayInputStream(body)))
                .build();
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
