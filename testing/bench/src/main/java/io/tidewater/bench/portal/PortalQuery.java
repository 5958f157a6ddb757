package io.tidewater.bench.portal;

import com.google.common.base.Joiner;
import io.tidewater.bench.dashboard.Analysts.Read;
import io.tidewater.bench.kestrel.Micros;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What became of one query of a {@link PortalCrowd}. Times are {@link Micros}.
 *
 * @param tenant its rank by size, from 0
 * @param node the query node that it was first sent to
 * @param position 0 if it failed
 * @param failure an SQLSTATE, or {@link Reply.Failure#TIMEOUT}
 */
public record PortalQuery(
        String template,
        Sender sender,
        int tenant,
        int node,
        long due,
        long ended,
        int microsOnConnection,
        long position,
        Optional<String> failure) {
    static final String CSV_HEADER = "due_ms,template,sender,tenant,node,wait_us,on_connection_us,failure";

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
                template.intern(),
                sender,
                tenant,
                node,
                due - micros,
                ended - micros,
                microsOnConnection,
                position,
                failure);
    }

    /** It is none of the five panels. */
    public Read asRead() {
        return new Read(
                0, due, due + waited(), failure.isPresent() ? OptionalLong.empty() : OptionalLong.of(position), false);
    }

    String asCsv(long start) {
        return Joiner.on(',')
                .join(
                        (due - start) / 1000,
                        template,
                        sender,
                        tenant,
                        node + 1,
                        ended - due,
                        microsOnConnection,
                        failure.orElse(""));
    }

    /** A failure counts as a time-out. */
    public long waited() {
        return failure.isPresent() ? Micros.of(Visitors.TIMEOUT) : ended - due;
    }
}
