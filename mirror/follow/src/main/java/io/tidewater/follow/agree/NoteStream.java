package io.tidewater.follow.agree;

import static java.util.Objects.requireNonNull;

import io.tidewater.base.Json;
import io.tidewater.log.Entry;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Notes on one connection. The sender and its membership are written only when they change, so most notes take 27 bytes. */
final class NoteStream {
    private static final int VERSION = 1;

    record Heading(Member from, Membership membership) {}

    private final DataInputStream in;
    private final DataOutputStream out;
    private @Nullable Heading received;
    private long sentMembership = -1;

    NoteStream(Socket socket) throws IOException {
        socket.setTcpNoDelay(true);
        socket.setKeepAlive(true);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    }

    /** Hands a connection that has just begun to the service that its first byte names, and returns whether there was one. */
    boolean divert(Map<Integer, PeerPort.Service> services) throws IOException {
        in.mark(1);
        PeerPort.Service service = services.get(in.read());
        if (service == null) {
            in.reset();
            return false;
        }
        service.answer(in, out);
        return true;
    }

    void write(Note note) throws IOException {
        out.writeByte(VERSION);
        boolean changed = note.membership().number() != sentMembership;
        sentMembership = note.membership().number();
        writeBytes(changed ? Json.bytes(new Heading(note.from(), note.membership())) : new byte[0]);
        out.writeBoolean(note.recorded());
        out.writeByte(note.logs().size());
        for (Note.Progress log : note.logs()) {
            out.writeLong(log.mark());
            out.writeShort(log.entries().size());
            for (Entry entry : log.entries()) {
                writeBytes(entry.encode());
            }
        }
        out.flush();
    }

    Note read() throws IOException {
        int version = in.readUnsignedByte();
        if (version != VERSION) {
            throw new IOException("The peer speaks version %d, and this node %d".formatted(version, VERSION));
        }
        byte[] changed = readBytes();
        Heading heading = changed.length > 0 ? Json.parse(changed, Heading.class) : requireNonNull(received);
        received = heading;
        boolean recorded = in.readBoolean();
        List<Note.Progress> logs = new ArrayList<>();
        for (int left = in.readUnsignedByte(); left > 0; left--) {
            long mark = in.readLong();
            List<Entry> entries = new ArrayList<>();
            for (int count = in.readUnsignedShort(); count > 0; count--) {
                entries.add(Entry.decode("An entry from " + heading.from, readBytes()));
            }
            logs.add(new Note.Progress(mark, entries));
        }
        return new Note(heading.from, heading.membership, recorded, logs);
    }

    private void writeBytes(byte[] bytes) throws IOException {
        out.writeInt(bytes.length);
        out.write(bytes);
    }

    private byte[] readBytes() throws IOException {
        byte[] bytes = new byte[in.readInt()];
        in.readFully(bytes);
        return bytes;
    }
}
