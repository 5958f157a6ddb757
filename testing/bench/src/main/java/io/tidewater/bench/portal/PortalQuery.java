package io.tidewater.bench.portal;

import io.tidewater.bench.dashboard.Analysts.Read;
import io.tidewater.bench.kestrel.Micros;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What became of one query of a {@link PortalCrowd}. Times are {@link Micros}.
 *
 * @param node the query node that it was first sent to
 * @param position 0 if it failed
 * @param failure an SQLSTATE, or {@link Reply.Failure#TIMEOUT}
 */
public record PortalQuery(
        String template,
        Sender sender,
        int node,
        long due,
        long ended,
        int microsOnConnection,
        long position,
        Optional<String> failure) {
    public enum Sender {
        TEN_LARGEST,
        NEXT_NINETY,
        TENANT,
        ANALYST;

        public static Sender of(Request request) {
            int tenant = request.viewer();
            if (request.template().ofAnalyst()) {
                return ANALYST;
            }
            return tenant < 10 ? TEN_LARGEST : tenant < 100 ? NEXT_NINETY : TENANT;
        }
    }

    /** The same by another machine's clock. */
    public PortalQuery earlierBy(long micros) {
        return new PortalQuery(
                template.intern(), sender, node, due - micros, ended - micros, microsOnConnection, position, failure);
    }

    /** It is none of the five panels. */
    public Read asRead() {
        return new Read(
                0, due, due + waited(), failure.isPresent() ? OptionalLong.empty() : OptionalLong.of(position), false);
    }

    /** A failure counts as a time-out. */
    public long waited() {
        return failure.isPresent() ? Micros.of(Visitors.TIMEOUT) : ended - due;
    }
}
