package io.tidewater.postgres.copy;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidewater.base.UserError;
import io.tidewater.table.row.Operation;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The changes that reach a table while it is being copied, in a local file. All are written before any is read. */
final class HeldChanges implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int TRUNCATION = -1;

    /** Without an operation it is a truncation. */
    record Change(int transaction, @Nullable Operation operation, byte[] row) {}

    private final Path file;
    private final FileChannel channel;
    private final DataOutputStream out;
    private @Nullable DataInputStream in;
    private long unread;

    HeldChanges(Path file) {
        this.file = file;
        try {
            // On Unix this unlinks the file at once, so that a crash leaves nothing behind.
            channel = FileChannel.open(file, CREATE, TRUNCATE_EXISTING, READ, WRITE, DELETE_ON_CLOSE);
            out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES));
        } catch (IOException e) {
            throw failed(e);
        }
    }

    void add(int transaction, @Nullable Operation operation, byte[] row, int length) {
        try {
            out.writeInt(transaction);
            out.writeByte(operation == null ? TRUNCATION : operation.ordinal());
            out.writeInt(length);
            out.write(row, 0, length);
            unread++;
        } catch (IOException e) {
            throw failed(e);
        }
    }

    boolean hasNext() {
        return unread > 0;
    }

    Change next() {
        try {
            if (in == null) {
                out.flush();
                in = new DataInputStream(
                        new BufferedInputStream(Channels.newInputStream(channel.position(0)), BUFFER_BYTES));
            }
            int transaction = in.readInt();
            int code = in.readByte();
            byte[] row = new byte[in.readInt()];
            in.readFully(row);
            unread--;
            return new Change(transaction, code == TRUNCATION ? null : Operation.values()[code], row);
        } catch (IOException e) {
            throw failed(e);
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw failed(e);
        }
    }

    private UserError failed(IOException cause) {
        return new UserError(
                "Cannot keep the changes of a table under copy in %s: %s".formatted(file, cause.getMessage()), cause);
    }
}
