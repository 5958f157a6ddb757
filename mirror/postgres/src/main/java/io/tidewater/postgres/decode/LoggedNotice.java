package io.tidewater.postgres.decode;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidewater.base.Json;
import io.tidewater.base.UserError;
import io.tidewater.postgres.install.Receipts;
import io.tidewater.postgres.schema.Notice;
import io.tidewater.postgres.slot.Message;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalInt;

/** A message that has the prefix of a notice. Until its {@linkplain Receipts receipt} is found, it may be anything. */
final class LoggedNotice {
    private static final byte[] TICK = "{\"kind\": \"tick\"}".getBytes(UTF_8);

    final long place;
    private final String writer;
    private final byte[] content;

    private LoggedNotice(long place, String writer, byte[] content) {
        this.place = place;
        this.writer = writer;
        this.content = content;
    }

    /** Empty if the message is someone else's. */
    static Optional<LoggedNotice> read(Message message, String ownPrefix) {
        message.readByte(); // That it is part of a transaction.
        long place = message.readLong();
        String prefix = message.readString();
        return prefix.startsWith(ownPrefix)
                ? Optional.of(new LoggedNotice(place, prefix.substring(ownPrefix.length()), message.readSized()))
                : Optional.empty();
    }

    /** A tick changes nothing, and so has no receipt. */
    boolean isTick() {
        return Arrays.equals(content, TICK);
    }

    Notice notice() {
        if (content.length == 0) { // The intake left it on the socket.
            throw new UserError("The log holds a definition that is too large for capture.heap. Raise that setting.");
        }
        return Json.parse(content, Notice.class);
    }

    /** For one whose receipt cannot be had. */
    Notice doubtfulNotice() {
        try {
            return requireNonNull(notice());
        } catch (RuntimeException e) {
            throw new UnreadableNotice(e);
        }
    }

    /**
     * The subtransaction that wrote it, which PostgreSQL does not tell. Ticks lack it, and so does all that the functions
     * of version 0.1.0 wrote.
     */
    OptionalInt writer() {
        return writer.isEmpty() ? OptionalInt.empty() : OptionalInt.of(Integer.parseUnsignedInt(writer));
    }
}
