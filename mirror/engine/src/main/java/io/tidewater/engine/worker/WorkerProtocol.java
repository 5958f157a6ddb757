package io.tidewater.engine.worker;

import com.google.common.collect.ImmutableMap;
import io.tidewater.engine.EngineLimits;
import io.tidewater.engine.Job;
import io.tidewater.engine.Tenant;
import io.tidewater.engine.duckdb.DuckQuery;
import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a node and its worker say to each other. Both run the same jars, so nothing here needs a version.
 *
 * <pre>
 * control  the worker's first connection: the node sends its limits, and then often the runs to stop
 * runs     the node's connections, each with one query at a time: an {@link Order}, then a {@link Reply}
 * feeds    the worker's other connections: a {@link Need}, then its answer
 * </pre>
 */
public final class WorkerProtocol {
    static final String NODE_SOCKET = "node.sock";
    static final String WORKER_SOCKET = "worker.sock";

    public enum Order {
        RUN_QUICK,
        RUN_HEAVY,
        NEXT,
        CLOSE
    }

    enum Reply {
        /** The whole result follows. */
        HELD,
        /** The result is large, and waits for {@link Order#NEXT}. */
        STREAMING,
        /** Some of a large result follows, and none at its end. */
        BATCHES,
        CLOSED,
        /** It needs more than the quick lane gives. */
        OUTGROWN,
        /** It was stopped because of another query's memory. */
        HALTED,
        /** Like the next, for lack of memory that another query may have held. */
        CROWDED,
        FAILED
    }

    enum Need {
        OPEN_PASS,
        /** This and the next two have no answer. */
        CLOSE_PASS,
        OPEN_READER,
        NO_MORE,
        BLOCK,
        COLLATION,
        CONFIRMATION,
        ZONES
    }

    /** What follows a block of chunks. */
    enum Then {
        PAUSE,
        END,
        FAILED
    }

    private WorkerProtocol() {}

    static void write(Wire link, EngineLimits limits) {
        link.writeLong(limits.quickTime().toNanos())
                .writeLong(limits.heavyThreads())
                .writeLong(limits.spareThreads())
                .writeLong(limits.memoryBytes())
                .writeString(limits.spillDirectory().toAbsolutePath().toString())
                .writeLong(limits.spillBytes());
    }

    /** The node has admitted whatever comes, so the worker has places for all. */
    static EngineLimits readLimits(Wire link) {
        int places = 1 << 20;
        return new EngineLimits(
                places,
                Duration.ofNanos(link.readLong()),
                places,
                Duration.ZERO,
                link.readInt(),
                link.readInt(),
                link.readLong(),
                Path.of(link.readString()),
                link.readLong(),
                0,
                0);
    }

    static void write(Wire link, Job.Call call) {
        link.writeString(call.query().sql())
                .writeList(
                        call.query().scans(),
                        scan -> link.writeList(scan, column -> write(link.writeString(column.name()), column.type())))
                .writeList(call.parameters(), value -> writeParameter(link, value));
    }

    static Job.Call readCall(Wire link) {
        var query = new DuckQuery(
                link.readString(),
                link.readList(() -> link.readList(() -> new DuckQuery.Column(link.readString(), readType(link)))));
        List<Optional<Object>> parameters = link.readList(() -> Optional.ofNullable(readParameter(link)));
        return new Job.Call(
                query,
                parameters.stream()
                        .<@Nullable Object>map(value -> value.orElse(null))
                        .toList());
    }

    private static void writeParameter(Wire link, @Nullable Object value) {
        switch (value) {
            case null -> link.writeLong('n');
            case Boolean flag -> link.writeLong('b').writeBoolean(flag);
            case Long number -> link.writeLong('l').writeLong(number);
            case Double number -> link.writeLong('d').writeLong(Double.doubleToRawLongBits(number));
            default -> link.writeLong('s').writeString((String) value);
        }
    }

    private static @Nullable Object readParameter(Wire link) {
        return switch (link.readInt()) {
            case 'n' -> null;
            case 'b' -> link.readBoolean();
            case 'l' -> link.readLong();
            case 'd' -> Double.longBitsToDouble(link.readLong());
            default -> link.readString();
        };
    }

    static void write(Wire link, Tenant tenant) {
        link.writeString(tenant.user())
                .writeList(
                        List.copyOf(tenant.settings().entrySet()),
                        setting -> link.writeString(setting.getKey()).writeString(setting.getValue()));
    }

    static Tenant readTenant(Wire link) {
        return new Tenant(
                link.readString(),
                ImmutableMap.copyOf(link.readList(() -> Map.entry(link.readString(), link.readString()))));
    }

    static void write(Wire link, DuckType type) {
        link.writeChoice(type.kind()).writeLong(type.precision()).writeLong(type.scale());
    }

    static DuckType readType(Wire link) {
        return new DuckType(link.readChoice(DuckType.Kind.class), link.readInt(), link.readInt());
    }

    static void write(Wire link, PgException error) {
        link.writeChoice(error.state())
                .writeString(error.getMessage())
                .writeList(Optional.ofNullable(error.detail()).stream().toList(), link::writeString)
                .writeList(Optional.ofNullable(error.hint()).stream().toList(), link::writeString);
    }

    static PgException readError(Wire link) {
        var error = new PgException(link.readChoice(SqlState.class), link.readString());
        for (String detail : link.readList(link::readString)) {
            error = error.withDetail(detail);
        }
        for (String hint : link.readList(link::readString)) {
            error = error.withHint(hint);
        }
        return error;
    }
}
