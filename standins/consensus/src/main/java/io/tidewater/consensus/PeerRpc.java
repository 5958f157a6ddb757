package io.tidewater.consensus;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Locale;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;

/** The calls that we serve on Ratis's port beside its own. Each maps bytes to bytes. */
enum PeerRpc {
    /** Returns the member's {@link PeerStatus}. */
    STATUS,
    /** Has the leader commit a fresh entry, and returns it as a {@link Floor}. */
    VOUCH,
    /** Returns the member's {@link Standing}. */
    STANDING,
    /** Has the member stand for election at once. Takes a {@link Succession.Nomination}. */
    STAND,
    /** Succeeds if the member's {@link StateMachine#probe} does. */
    PROBE,
    COMMAND,
    QUERY,
    /** Returns what a majority agrees on: see {@link Recall}. */
    RECALL,
    /** Returns the member's own part of that. */
    RECALL_ALONE;

    static final int MAX_MESSAGE_BYTES = 16 << 20;

    /** The group's name and roster are part of the service's, so another group on this port answers nothing. */
    static String service(Group group) {
        return "tidewater."
                + RatisSettings.groupId(group.name() + "/" + group.roster()).getUuid();
    }

    MethodDescriptor<byte[], byte[]> method(Group group) {
        return MethodDescriptor.newBuilder(Bytes.INSTANCE, Bytes.INSTANCE)
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName(
                        MethodDescriptor.generateFullMethodName(service(group), name().toLowerCase(Locale.ROOT)))
                .build();
    }

    private enum Bytes implements MethodDescriptor.Marshaller<byte[]> {
        INSTANCE;

        @Override
        public InputStream stream(byte[] value) {
            return new ByteArrayInputStream(value);
        }

        @Override
        public byte[] parse(InputStream stream) {
            try {
                byte[] value = new byte[stream.available()];
                stream.readNBytes(value, 0, value.length);
                return value;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
