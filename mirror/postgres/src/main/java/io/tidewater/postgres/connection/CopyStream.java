package io.tidewater.postgres.connection;

import java.io.IOException;
import java.sql.SQLException;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.PGStream;

/**
 * The data messages of a {@code COPY} or of a replication stream, in pieces. The driver would allocate each whole, and
 * one can have a gigabyte. So they are read from its socket, and it sees only how the copy ends. Not thread-safe.
 */
public final class CopyStream {
    private static final int SKIP_BYTES = 1 << 16;

    /** Told after each piece of a message that is passed over. */
    public interface Progress {
        void made() throws SQLException;
    }

    private final PGStream socket;
    private final CopyOut copy;
    private int remaining;

    CopyStream(PGStream socket, CopyOut copy) {
        this.socket = socket;
        this.copy = copy;
    }

    /** Waits for the next message, and passes over what is left of the one before. False once the copy has ended. */
    public boolean next() throws SQLException {
        try {
            while (true) {
                skipRest(() -> {});
                int type = socket.peekChar();
                if (type == 'C' || type == 'E') { // The command is complete, or has failed.
                    var _ = copy.readFromCopy();
                    return false;
                }
                socket.receiveChar();
                remaining = socket.receiveInteger4() - Integer.BYTES;
                if (type == 'd') {
                    return true;
                }
            }
        } catch (IOException e) {
            throw DriverSocket.lost(e);
        }
    }

    /** How many bytes of the present message have not been read. */
    public int remaining() {
        return remaining;
    }

    /** Fills the array, from an offset on, with the message's next bytes. */
    public byte[] read(byte[] into, int offset) throws SQLException {
        receive(into, offset, into.length - offset);
        return into;
    }

    public void skipRest(Progress progress) throws SQLException {
        if (remaining > 0) {
            byte[] piece = new byte[Math.min(remaining, SKIP_BYTES)];
            while (remaining > 0) {
                receive(piece, 0, Math.min(remaining, piece.length));
                progress.made();
            }
        }
    }

    /** Ends a replication stream, and passes over what is still on its way. */
    public void end() throws SQLException {
        try {
            socket.sendChar('c');
            socket.sendInteger4(Integer.BYTES);
            socket.flush();
        } catch (IOException e) {
            throw DriverSocket.lost(e);
        }
        while (next()) {
            // A sender finishes the transaction that it has begun.
        }
    }

    private void receive(byte[] into, int offset, int length) throws SQLException {
        try {
            socket.receive(into, offset, length);
            remaining -= length;
        } catch (IOException e) {
            throw DriverSocket.lost(e);
        }
    }
}
