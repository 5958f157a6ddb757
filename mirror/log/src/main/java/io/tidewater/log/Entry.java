package io.tidewater.log;

import io.tidewater.base.UserError;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * One link of a chain.
 *
 * @param slot its number, from 1
 * @param id tells this entry from any other that was meant for the same slot
 * @param predecessor the id of the entry before it, or {@link #NO_PREDECESSOR}
 * @param epoch its writer's; a higher one fences a lower one
 * @param format in which it is stored
 */
public record Entry(LogSlot slot, UUID id, UUID predecessor, Epoch epoch, UUID mirror, byte[] payload, int format) {
    /** The version of everything that a mirror stores. Every earlier one is read too. */
    public static final int FORMAT_VERSION = 5;

    /** Ends the message about a newer format, which no retry mends. */
    public static final String UPGRADE_ADVICE = "Upgrade Tidewater.";

    public static final UUID NO_PREDECESSOR = new UUID(0, 0);

    private static final int MAGIC = 0x54574C47; // "TWLG"
    private static final int HEADER_BYTES = 72;
    static final int ID_OFFSET = 24;
    static final int ID_BYTES = 16;

    public Entry(LogSlot slot, UUID id, UUID predecessor, Epoch epoch, UUID mirror, byte[] payload) {
        this(slot, id, predecessor, epoch, mirror, payload, FORMAT_VERSION);
    }

    /** Whether the chain begins again here, so that the entries before it count for nothing. */
    public boolean isFoundation() {
        return slot.value() > 1 && predecessor.equals(NO_PREDECESSOR);
    }

    public boolean follows(Entry previous) {
        return slot.equals(previous.slot.next()) && predecessor.equals(previous.id);
    }

    public byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + payload.length + Integer.BYTES);
        out.putInt(MAGIC).putInt(format).putLong(slot.value()).putLong(epoch.value());
        for (UUID uuid : List.of(id, predecessor, mirror)) {
            out.putLong(uuid.getMostSignificantBits()).putLong(uuid.getLeastSignificantBits());
        }
        return out.put(payload).putInt(checksum(out.array())).array();
    }

    public static Entry decode(String key, byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        int end = bytes.length - Integer.BYTES;
        // Every format version keeps the magic number, the version and the closing checksum where they are.
        if (end < HEADER_BYTES || in.getInt() != MAGIC || in.getInt(end) != checksum(bytes)) {
            throw new DamagedLogException("%s is damaged: its checksum does not match.".formatted(key));
        }
        int format = in.getInt();
        if (format < 1 || format > FORMAT_VERSION) {
            throw new UserError("%s is stored in format %d, and this release reads formats up to %d. %s"
                    .formatted(key, format, FORMAT_VERSION, UPGRADE_ADVICE));
        }
        long slot = in.getLong();
        long epoch = in.getLong();
        return new Entry(
                new LogSlot(slot),
                uuid(in),
                uuid(in),
                new Epoch(epoch),
                uuid(in),
                Arrays.copyOfRange(bytes, HEADER_BYTES, end),
                format);
    }

    static UUID uuid(ByteBuffer in) {
        return new UUID(in.getLong(), in.getLong());
    }

    private static int checksum(byte[] encoded) {
        var crc = new CRC32C();
        crc.update(encoded, 0, encoded.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
