package io.tidewater.engine.spread;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * What a node and its {@link ShareServer} send each other. The node sends a share under a number of its own, or
 * {@link #NOTHING} to cancel that. The server answers with the totals, or with nothing if it has failed.
 */
@SuppressWarnings("ArrayRecordComponent")
record ShareMessage(int number, byte[] body) {
    /** The number under which the node sends its configuration, and the server its {@link ShareServer.Costs}. */
    static final int GREETING = 0;

    static final byte[] NOTHING = {};

    /** @param mostBytes so that stray output is not taken for a length */
    static ShareMessage readFrom(InputStream in, int mostBytes) throws IOException {
        var data = new DataInputStream(in);
        int number = data.readInt();
        int length = data.readInt();
        if (length < 0 || length > mostBytes) {
            throw new IOException("A message claims to have %d bytes".formatted(length));
        }
        byte[] body = new byte[length];
        data.readFully(body);
        return new ShareMessage(number, body);
    }

    void writeTo(OutputStream out) throws IOException {
        var data = new DataOutputStream(out);
        data.writeInt(number);
        data.writeInt(body.length);
        data.write(body);
        data.flush();
    }
}
