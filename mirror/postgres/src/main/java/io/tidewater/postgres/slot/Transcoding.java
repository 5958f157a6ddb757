package io.tidewater.postgres.slot;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Rewrites the values or the names of columns in one pgoutput message to UTF-8. Its values must have come as text. */
final class Transcoding {
    /** @param isSized whether its length comes before it */
    private record Text(int offset, int length, boolean isSized) {}

    private final ServerEncoding encoding;
    private final byte[] bytes;

    /** Those that are not all ASCII. */
    private final List<Text> texts = new ArrayList<>();

    private long length;

    /** @param body where the message's relation is named, if it has one */
    Transcoding(ServerEncoding encoding, char type, byte[] bytes, int body) throws SQLException {
        this.encoding = encoding;
        this.bytes = bytes;
        this.length = bytes.length;
        Message message = new Message().of(bytes, body + Integer.BYTES);
        switch (type) {
            case 'I', 'U', 'D' -> findValues(message);
            case 'R' -> findNames(message);
            default -> {} // Capture reads no other text but its own prefix, which is ASCII.
        }
        for (Text text : texts) {
            length -= text.length();
            encoding.convert(bytes, text.offset(), text.length(), (_, _, piece) -> length += piece);
        }
    }

    private void findValues(Message message) {
        while (message.offset() < bytes.length) {
            message.readByte(); // Whether it is the old row or the new.
            for (int cells = message.readShort(); cells > 0; cells--) {
                if (message.readByte() == 't') {
                    int size = message.readInt();
                    note(message.skip(size), size, true);
                }
            }
        }
    }

    private void findNames(Message message) {
        message.readString(); // The schema,
        message.readString(); // the name
        message.readByte(); // and the replica identity.
        for (int columns = message.readShort(); columns > 0; columns--) {
            message.readByte();
            int start = message.offset();
            message.readString();
            note(start, message.offset() - 1 - start, false);
            message.skip(2 * Integer.BYTES); // The type and its modifier.
        }
    }

    private void note(int offset, int size, boolean isSized) {
        for (int at = offset; at < offset + size; at++) {
            if (bytes[at] < 0) {
                texts.add(new Text(offset, size, isSized));
                return;
            }
        }
    }

    /** Of the {@link #result}. */
    long length() {
        return length;
    }

    byte[] result() throws SQLException {
        if (texts.isEmpty()) {
            return bytes;
        }
        ByteBuffer out = ByteBuffer.allocate(Math.toIntExact(length));
        int done = 0;
        for (Text text : texts) {
            int start = out.put(bytes, done, text.offset() - done).position();
            encoding.convert(bytes, text.offset(), text.length(), out::put);
            if (text.isSized()) {
                out.putInt(start - Integer.BYTES, out.position() - start);
            }
            done = text.offset() + text.length();
        }
        return out.put(bytes, done, bytes.length - done).array();
    }
}
