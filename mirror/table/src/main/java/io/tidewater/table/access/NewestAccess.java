package io.tidewater.table.access;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.tidewater.base.Position;
import io.tidewater.table.access.AccessBulletins.Bulletin;
import io.tidewater.table.schema.Attributes;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives every read on a node the newest {@link SourceAccess} that the node knows, so that no old position undoes a
 * revocation. An unchanged record stays one object. Any thread may call.
 */
public final class NewestAccess {
    /** The database's attributes at a position. */
    public record At(Position position, Attributes database) {}

    /** @param isFollowed false while the node takes no new entries of the metalog, and so may miss a newer record */
    public record Live(At at, boolean isFollowed) {}

    private final Supplier<Optional<Live>> live;
    private final Supplier<Optional<Bulletin>> bulletin;
    private final BooleanSupplier hasLapsed;

    /** Snapshots share one set of attributes for as long as it holds, so identity will do. */
    private final LoadingCache<Attributes, SourceAccess> records =
            CacheBuilder.newBuilder().weakKeys().maximumSize(8).build(CacheLoader.from(this::parse));

    private record Amended(Attributes database, @Nullable Bulletin bulletin, SourceAccess access) {}

    private volatile @Nullable Amended amended;
    private SourceAccess last = SourceAccess.NONE;

    /**
     * @param live the newest state of {@code live} that the node has confirmed; empty while it starts
     * @param hasLapsed see {@link SourceAccess#hasLapsed}
     */
    public NewestAccess(
            Supplier<Optional<Live>> live, Supplier<Optional<Bulletin>> bulletin, BooleanSupplier hasLapsed) {
        this.hasLapsed = hasLapsed;
        this.bulletin = bulletin;
        this.live = live;
    }

    /** Empty while the node cannot tell. */
    public Optional<SourceAccess> forRead(At read) {
        Optional<Live> known = live.get();
        At newest = known.map(Live::at)
                .filter(at -> at.position().isAfter(read.position()))
                .orElse(read);
        SourceAccess access = record(newest.database());
        return known.filter(it -> it.isFollowed() || !access.exists())
                .map(_ -> access.exists() && hasLapsed.getAsBoolean() ? access.lapsed() : access)
                .map(record -> record.about(read.database()));
    }

    /** For what reads no table. */
    public Optional<SourceAccess> now() {
        return live.get().map(known -> record(known.at().database()));
    }

    @SuppressWarnings("ReferenceEquality") // Each is one object until it changes.
    private SourceAccess record(Attributes database) {
        Bulletin posted = bulletin.get().orElse(null);

        Amended known = amended;
        if (known == null || known.database != database || known.bulletin != posted) {
            known = new Amended(
                    database,
                    posted,
                    posted != null && posted.supersedes(database)
                            ? parse(database.withTopic(SourceAccess.TOPIC, posted.entries()))
                            : records.getUnchecked(database));
            amended = known;
        }
        return known.access;
    }

    private synchronized SourceAccess parse(Attributes database) {
        last = last.updated(database);
        return last;
    }
}
