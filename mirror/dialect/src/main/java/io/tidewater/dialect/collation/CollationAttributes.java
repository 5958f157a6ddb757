package io.tidewater.dialect.collation;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.base.Json;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.source.SourceAttributes;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.source.TableRenaming;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Collations as the mirror stores them. */
public final class CollationAttributes {
    /** The database's own, those of its columns, and those that were created in it. */
    public static final String USED = "collations";

    /** The many that PostgreSQL predefines, which only a query's {@code COLLATE} can call for. */
    public static final String PREDEFINED = "predefined_collations";

    private static final String LIST = "list";

    private record Stored(SourceScope source, String list) {}

    private static final LoadingCache<List<Stored>, Collations> READ = Caffeine.newBuilder()
            .maximumSize(8)
            .executor(Runnable::run)
            .build(lists -> new Collations(
                    lists.stream().flatMap(CollationAttributes::inMirror).toList()));

    private CollationAttributes() {}

    public static Collations of(Attributes database) {
        Stream<Stored> first = Stream.of(USED, PREDEFINED)
                .flatMap(topic -> database.get(topic + "." + LIST).stream())
                .map(list -> new Stored(SourceScope.FIRST, list));
        Stream<Stored> further = SourceAttributes.further(database).stream()
                .flatMap(source -> database.get(SourceAttributes.fact(source.number(), USED + "." + LIST)).stream()
                        .map(list -> new Stored(source, list)));
        return READ.get(Stream.concat(first, further).toList());
    }

    private static Stream<SourceCollation> inMirror(Stored stored) {
        return decode(stored.list).stream()
                .map(it -> new SourceCollation(
                        TableRenaming.collation(stored.source, it.id()),
                        stored.source.schema(it.schema()),
                        it.name(),
                        it.recipe(),
                        it.version(),
                        it.evidence()));
    }

    /** Empty if the column has its type's default. */
    public static Optional<Long> of(Column column) {
        return column.attributes().get("collation").map(Long::valueOf);
    }

    /** What one topic holds. */
    public static List<SourceCollation> read(Attributes topic) {
        return topic.get(LIST).map(CollationAttributes::decode).orElse(List.of());
    }

    /** The attributes of one topic. Most collations have the same evidence as many others, so it compresses well. */
    public static Attributes write(List<SourceCollation> collations) {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(Json.bytes(collations));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Attributes.of(Map.of(LIST, Base64.getEncoder().encodeToString(bytes.toByteArray())));
    }

    private static List<SourceCollation> decode(String list) {
        try (var in =
                new GZIPInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(list)))) {
            return List.of(Json.parse(in.readAllBytes(), SourceCollation[].class));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
