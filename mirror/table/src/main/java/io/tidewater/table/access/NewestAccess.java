package io.tidewater.table.access;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.tidewater.base.Position;
import io.tidewater.table.access.AccessBulletins.Bulletin;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ChoiceMarks;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.source.SourceAttributes;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
    public record Live(At at, List<TableSchema> tables, boolean isFollowed) {}

    private final Supplier<Optional<Live>> live;
    private final Supplier<Optional<Bulletin>> bulletin;
    private final Supplier<Set<Integer>> lapsed;

    /** Snapshots share one set of attributes for as long as it holds, so identity will do. */
    private final LoadingCache<Attributes, SourceAccess> records =
            CacheBuilder.newBuilder().weakKeys().maximumSize(8).build(CacheLoader.from(this::parse));

    private record Amended(Attributes database, @Nullable Bulletin bulletin, SourceAccess access) {}

    private record Indexed(List<TableSchema> tables, Attributes database, PresentTables present) {}

    private record About(SourceAccess record, Attributes database, SourceAccess access) {}

    private volatile @Nullable About about;
    private volatile @Nullable Indexed indexed;
    private volatile @Nullable Amended amended;
    private SourceAccess last = SourceAccess.NONE;

    /**
     * @param live the newest state of {@code live} that the node has confirmed; empty while it starts
     * @param lapsed the numbers of the sources for which the record {@linkplain SourceAccess#hasLapsed has lapsed}
     */
    public NewestAccess(
            Supplier<Optional<Live>> live, Supplier<Optional<Bulletin>> bulletin, Supplier<Set<Integer>> lapsed) {
        this.lapsed = lapsed;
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
                .map(_ -> access.exists() ? access.lapsed(lapsed.get()) : access)
                .map(record -> about(record, read.database()));
    }

    /** Each of several sources has a history to compare, and nearly every read asks what the last one did. */
    @SuppressWarnings("ReferenceEquality") // Each is one object until it changes.
    private SourceAccess about(SourceAccess record, Attributes database) {
        About known = about;
        if (known == null || known.record != record || known.database != database) {
            known = new About(record, database, record.about(database));
            about = known;
        }
        return known.access;
    }

    /** Empty unless {@code live} is past this position, or a new choice of tables and columns is. */
    public Optional<PresentTables> tablesAfter(Position read) {
        return live.get()
                .filter(known -> known.at.position.isAfter(read) || ChoiceMarks.isAhead(known.at.database))
                .map(this::index);
    }

    @SuppressWarnings("ReferenceEquality") // Each is one object until it changes.
    private PresentTables index(Live now) {
        Indexed known = indexed;
        if (known == null || known.tables != now.tables || known.database != now.at.database) {
            known = new Indexed(now.tables, now.at.database, new PresentTables(now.tables, now.at.database));
            indexed = known;
        }
        return known.present;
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
                            ? parse(SourceAttributes.withOthers(
                                    database.withTopic(SourceAccess.TOPIC, posted.entries()), database))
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
