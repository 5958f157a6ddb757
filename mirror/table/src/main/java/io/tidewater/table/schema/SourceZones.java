package io.tidewater.table.schema;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.tidewater.pgsql.codec.ZoneDatabase;
import java.util.Map;
import java.util.Optional;

/** A PostgreSQL source's time zones, as attributes of the database. */
public final class SourceZones {
    public static final String TOPIC = "zones";

    private static final String RULES = "rules";
    private static final String SERVER = "server";

    /** Every session asks, nearly always with the very same text. */
    private static final LoadingCache<String, ZoneDatabase> UNPACKED =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(ZoneDatabase::unpack));

    private SourceZones() {}

    /** The JDK's, unless the source has given its own. */
    public static ZoneDatabase of(Attributes database) {
        return database.get(TOPIC + "." + RULES).map(UNPACKED::getUnchecked).orElse(ZoneDatabase.BUILT_IN);
    }

    /** The {@code version()} of the server that they were read from. */
    public static Optional<String> server(Attributes database) {
        return database.get(TOPIC + "." + SERVER);
    }

    public static Attributes toTopic(ZoneDatabase zones, String server) {
        return Attributes.of(Map.of(RULES, zones.packed(), SERVER, server));
    }
}
