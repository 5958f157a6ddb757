package io.tidewater.pgwire.server;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.codec.ClientEncoding;
import io.tidewater.pgsql.type.Field;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Buffers the server's messages. They leave on {@link #flush}, or when enough have gathered. */
final class MessageWriter {
    static final char PARSE_COMPLETE = '1';
    static final char BIND_COMPLETE = '2';
    static final char CLOSE_COMPLETE = '3';
    static final char COPY_DONE = 'c';
    static final char EMPTY_QUERY = 'I';
    static final char PORTAL_SUSPENDED = 's';

    private static final int FLUSH_BYTES = 1 << 16;
    private static final int IDLE_BYTES = 1 << 13;

    final Buffer buffer = new Buffer(1 << 12);

    /** Notices and parameter changes, which a session may raise while half a row is written. */
    private final Buffer asides = new Buffer(256);

    private OutputStream out;
    private Supplier<ClientEncoding> encoding = () -> ClientEncoding.UTF8;
    private Runnable afterFlush = () -> {};
    private int unfinished = -1;

    MessageWriter(OutputStream out) {
        this.out = out;
    }

    /** One that only gathers messages, for {@link #sendEncoded}. */
    static MessageWriter unsent() {
        return new MessageWriter(OutputStream.nullOutputStream());
    }

    void sendEncoded(Buffer messages) throws IOException {
        flush();
        out.write(messages.array(), 0, messages.size());
    }

    /** @param current gives the client's encoding, which any statement may change */
    void follow(Supplier<ClientEncoding> current) {
        encoding = current;
    }

    /** From now on a large message waits for its memory, and holds it until it has left. */
    void charge(MemoryBudget.Account memory, Runnable checkCancelled) {
        buffer.askBeforeGrowing(bytes -> {
            if (unfinished >= 0) {
                memory.needForOutput(bytes, checkCancelled);
            }
        });
        afterFlush = memory::releaseOutput;
    }

    void switchTo(OutputStream encrypted) {
        out = encrypted;
    }

    void begin(char type) {
        unfinished = open(buffer, type);
    }

    void end() {
        close(buffer, unfinished);
        unfinished = -1;
    }

    /** Takes back a message that was begun and not ended, if there is one. */
    void abandon() {
        if (unfinished >= 0) {
            buffer.truncate(unfinished);
            unfinished = -1;
        }
    }

    void send(char type) {
        begin(type);
        end();
    }

    void authentication(int kind, String data) {
        begin('R');
        buffer.putInt(kind);
        buffer.putText(data);
        end();
    }

    void backendKey(int processId, int secret) {
        begin('K');
        buffer.putInt(processId);
        buffer.putInt(secret);
        end();
    }

    void negotiateVersion(int version, List<String> unknownOptions) {
        begin('v');
        buffer.putInt(version);
        buffer.putInt(unknownOptions.size());
        unknownOptions.forEach(option -> putString(buffer, option));
        end();
    }

    void parameterDescription(List<Integer> types) {
        begin('t');
        buffer.putShort(types.size());
        types.forEach(buffer::putInt);
        end();
    }

    void rowDescription(List<Field> fields, boolean[] binary) {
        if (fields.isEmpty()) {
            send('n');
            return;
        }
        begin('T');
        buffer.putShort(fields.size());
        for (int i = 0; i < fields.size(); i++) {
            Field field = fields.get(i);
            Field.Origin origin = field.origin();
            putString(buffer, field.name());
            buffer.putInt(origin == null ? 0 : (int) origin.relation());
            buffer.putShort(origin == null ? 0 : origin.number());
            buffer.putInt(field.oid());
            buffer.putShort(field.size());
            buffer.putInt(field.modifier());
            buffer.putShort(binary[i] ? 1 : 0);
        }
        end();
    }

    /** Starts a COPY: {@code G} from the client, {@code H} to it. */
    void copyResponse(char type, int columns, boolean binary) {
        begin(type);
        buffer.put(binary ? 1 : 0);
        buffer.putShort(columns);
        for (int i = 0; i < columns; i++) {
            buffer.putShort(binary ? 1 : 0);
        }
        end();
    }

    void commandComplete(Result.Done done) {
        sendAsides();
        begin('C');
        buffer.putAscii(done.command());
        if (done.rows() >= 0) {
            buffer.put(' ');
            buffer.putDigits(done.rows(), 1);
        }
        buffer.put(0);
        end();
    }

    void readyForQuery(char status) {
        sendAsides();
        begin('Z');
        buffer.put(status);
        end();
    }

    void parameterStatus(String name, String value) {
        int start = open(asides, 'S');
        putString(asides, name);
        putString(asides, value);
        close(asides, start);
    }

    void notice(String severity, PgException notice) {
        putReport(asides, 'N', severity, notice);
    }

    void error(String severity, PgException error) {
        abandon();
        sendAsides();
        putReport(buffer, 'E', severity, error);
    }

    void flushIfFull() throws IOException {
        if (buffer.size() >= FLUSH_BYTES) {
            flush();
        }
    }

    void flush() throws IOException {
        out.write(buffer.array(), 0, buffer.size());
        buffer.clear();
        afterFlush.run();
    }

    /** For when the client may fall silent. */
    void flushAndShrink() throws IOException {
        flush();
        buffer.clear(IDLE_BYTES);
    }

    private void sendAsides() {
        if (asides.size() > 0) {
            buffer.put(asides.array(), 0, asides.size());
            asides.clear();
        }
    }

    private void putReport(Buffer to, char type, String severity, PgException report) {
        int start = open(to, type);
        putField(to, 'S', severity);
        putField(to, 'V', severity);
        putField(to, 'C', report.code());
        putField(to, 'M', report.getMessage());
        putField(to, 'D', report.detail());
        putField(to, 'H', report.hint());
        putField(to, 'P', report.position() > 0 ? Integer.toString(report.position()) : null);
        putField(to, 'W', report.context());
        // Drivers prepare a statement anew when they see this routine's name.
        putField(to, 'R', report.getMessage().equals(Portal.RESULT_TYPE_CHANGED) ? "RevalidateCachedQuery" : null);
        to.put(0);
        close(to, start);
    }

    private void putField(Buffer to, char code, @Nullable String value) {
        if (value != null) {
            to.put(code);
            putString(to, value);
        }
    }

    private void putString(Buffer to, String text) {
        to.put(text.replace('\0', '?').getBytes(encoding.get().charset()));
        to.put(0);
    }

    private static int open(Buffer to, char type) {
        to.put(type);
        return to.extend(4) - 1;
    }

    private static void close(Buffer to, int start) {
        to.setInt(start + 1, to.size() - start - 1);
    }
}
