package io.tidewater.iceberg;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.tidewater.base.HeapShare;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import io.tidewater.log.LogSlot;
import io.tidewater.objects.ObjectStore;
import io.tidewater.scan.ScanRequest;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.VersionEntry;
import io.tidewater.table.state.VersionReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The mirror's versions and their Iceberg tables, derived when first asked for. */
final class Versions implements Connection.History {
    static final String LOAD_AGAIN =
            "Load the table again: in Spark with REFRESH TABLE, which cache-enabled=false makes needless.";

    /** The bucket in which the catalog's clients see its files. */
    static final String BUCKET = "tidewater-catalog";

    private static final long CACHE_BYTES = Math.min(256 << 20, HeapShare.ICEBERG_VERSIONS.bytes());
    /** So soon after a version expires, its name stops working. */
    private static final Duration RECHECK = Duration.ofSeconds(10);

    private static final int MAX_VERSIONS = 256;
    private static final Duration COPY_KEPT_FOR = Duration.ofMinutes(1);
    /** The share of its life for which a version stands in for later ones with the same applied batch. */
    private static final int REUSED_PART = 16;

    /**
     * One relation at one version. Its folder is also what a file ticket covers.
     *
     * @param forPython whether the reader is PyIceberg, which needs more defaults written into its files
     */
    record Pinned(long version, Relation relation, boolean forPython) {
        private static final List<String> KINDS = List.of("table", "feed", "history");
        private static final Pattern FOLDER = Pattern.compile("v(\\d{1,18})/(table|feed|history)-(\\d{1,9})(-python)?");

        static Optional<Pinned> ofFolder(String folder) {
            Matcher parts = FOLDER.matcher(folder);
            return parts.matches()
                    ? Optional.of(new Pinned(
                            Long.parseLong(parts.group(1)),
                            new Relation(
                                    Integer.parseInt(parts.group(3)),
                                    ScanRequest.Kind.values()[KINDS.indexOf(parts.group(2))]),
                            parts.group(4) != null))
                    : Optional.empty();
        }

        String folder() {
            return "v%d/%s-%d%s"
                    .formatted(
                            version,
                            KINDS.get(relation.kind().ordinal()),
                            relation.tableId(),
                            forPython ? "-python" : "");
        }
    }

    private record Offered(MirrorState state, long sinceNanos) {}

    private final NodeContext context;
    private final ObjectStore store;
    private final Supplier<MirrorState> applied;
    private final VersionReader reader;
    private final Rewrites rewrites;
    private final ColumnConversions conversions;
    private final Duration retention;
    private final AtomicReference<Offered> offered = new AtomicReference<>();
    /** The query node's own states. Each shares with the next all that did not change. */
    private final Cache<Long, MirrorState> followed;
    /** A whole copy, for a client of a version that this process never followed. One is loaded at a time. */
    private final Cache<Long, MirrorState> copy = Caffeine.newBuilder()
            .maximumSize(1)
            .expireAfterAccess(COPY_KEPT_FOR)
            .scheduler(Scheduler.systemScheduler())
            .executor(Runnable::run)
            .build();

    private final Cache<Long, Boolean> unexpired;
    private final Cache<Pinned, IcebergTable> tables = Caffeine.newBuilder()
            .maximumWeight(CACHE_BYTES)
            .weigher((Pinned _, IcebergTable table) -> table.retainedBytes())
            .expireAfterAccess(Duration.ofMinutes(5))
            .build();

    /** @param applied the state that a read of the target tables would see now */
    Versions(NodeContext context, ObjectStore store, Supplier<MirrorState> applied, Rewrites rewrites) {
        this.rewrites = rewrites;
        conversions = new ColumnConversions(
                context.environment(),
                store,
                rewrites,
                context.get(Settings.QUERY_ICEBERG_TEXT_ORDER).equals("bytes")
                        ? LikeTypes.BUT_FOR_TEXT_ORDER
                        : LikeTypes.EXACT);
        this.context = context;
        this.store = store;
        this.applied = applied;
        reader =
                new VersionReader(context.environment(), store, context.config().id());
        retention = context.get(Settings.TABLES_RETENTION);
        unexpired = Caffeine.newBuilder()
                .maximumSize(1024)
                .ticker(context.environment()::nanoTime)
                .expireAfterWrite(RECHECK)
                .build();
        followed = Caffeine.newBuilder()
                .maximumSize(MAX_VERSIONS)
                .expireAfterWrite(retention)
                .scheduler(Scheduler.systemScheduler())
                .build();
    }

    /** Most versions are heartbeats, so clients share one for each applied batch, and the tables derived from it. */
    @Override
    public MirrorState newest() {
        var latest = new Offered(applied.get(), context.environment().nanoTime());
        MirrorState state = offered.updateAndGet(last -> last != null
                                && last.state.applied().equals(latest.state.applied())
                                && last.state.histories().equals(latest.state.histories())
                                && latest.sinceNanos - last.sinceNanos < retention.toNanos() / REUSED_PART
                        ? last
                        : latest)
                .state;
        followed.put(state.version().value(), state);
        unexpired.put(state.version().value(), true);
        return state;
    }

    @Override
    public Optional<MirrorState> find(long version) {
        if (hasExpired(version)) {
            return Optional.empty();
        }
        return Optional.ofNullable(followed.getIfPresent(version)).or(() -> loadCopy(version));
    }

    /** When a version's files stop being served, by this node's clock. */
    long expiryMillis(MirrorState version) {
        long age = applied.get().clockMillis() - version.clockMillis();
        return context.environment().now().toEpochMilli() + retention.toMillis() - age;
    }

    private boolean hasExpired(long version) {
        return !unexpired.get(version, this::isWithinRetention);
    }

    /** Its entry outlasts its files, so its age decides, by the clock that cleanup goes by. */
    private boolean isWithinRetention(long version) {
        return reader.entry(new LogSlot(version))
                .map(entry -> VersionEntry.decode(entry.payload()).clockMillis())
                .filter(written -> applied.get().clockMillis() - written <= retention.toMillis())
                .isPresent();
    }

    private synchronized Optional<MirrorState> loadCopy(long version) {
        Optional<MirrorState> state =
                Optional.ofNullable(copy.getIfPresent(version)).or(() -> reader.load(new LogSlot(version)));
        state.ifPresent(found -> copy.put(version, found));
        return state;
    }

    MirrorState at(long version) {
        return find(version).orElseThrow(Versions::expired);
    }

    IcebergTable table(Pinned pinned) {
        if (hasExpired(pinned.version())) {
            throw expired();
        }
        return tables.get(pinned, _ -> {
            try {
                return new TableDerivation(
                                context.environment(),
                                store,
                                rewrites,
                                conversions,
                                at(pinned.version()),
                                pinned.relation(),
                                pinned.forPython())
                        .derive(context.config().id(), "s3://" + BUCKET + "/" + pinned.folder());
            } catch (MissingFileException _) {
                throw expired();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    static Refusal expired() {
        return new Refusal(
                HttpURLConnection.HTTP_BAD_REQUEST,
                "VersionExpired",
                "This position has outlived tables.retention. Open the catalog again. "
                        + "If it has warehouse=moving, this is enough: " + LOAD_AGAIN);
    }
}
