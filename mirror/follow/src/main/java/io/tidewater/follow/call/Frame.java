package io.tidewater.follow.call;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;

/**
 * One message on a connection.
 *
 * @param code that of a call's kind
 * @param call the number that the caller gave it
 */
@SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
record Frame(Type type, int code, long call, byte[] body) {
    enum Type {
        /** The first in each direction. */
        INTRODUCTION,
        PROBE,
        /** Answers a probe. */
        STANDING,
        CALL,
        CANCEL,
        REPLY,
        FAILURE
    }

    private static final List<Type> TYPES = List.of(Type.values());
    private static final byte[] EMPTY = {};

    static Frame of(Type type, long call) {
        return of(type, call, EMPTY);
    }

    static Frame of(Type type, long call, byte[] body) {
        return new Frame(type, 0, call, body);
    }

    static Frame read(DataInputStream in) throws IOException {
        int type = in.readUnsignedByte();
        int code = in.readUnsignedByte();
        long call = in.readLong();
        int length = in.readInt();
        if (type >= TYPES.size() || length < 0) {
            throw new IOException("The peer sent a frame of type %d and %d bytes".formatted(type, length));
        }
        byte[] body = in.readNBytes(length);
        if (body.length < length) {
            throw new EOFException("The peer hung up within a frame");
        }
        return new Frame(TYPES.get(type), code, call, body);
    }

    void write(DataOutputStream out) throws IOException {
        out.writeByte(TYPES.indexOf(type));
        out.writeByte(code);
        out.writeLong(call);
        out.writeInt(body.length);
        out.write(body);
    }

    IOException unexpected() {
        return new IOException("The peer sent a frame of type " + type + " out of turn");
    }
}
