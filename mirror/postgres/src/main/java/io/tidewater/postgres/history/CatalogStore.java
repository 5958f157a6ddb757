package io.tidewater.postgres.history;

import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.objects.Listing;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import io.tidewater.objects.StoreException;
import io.tidewater.postgres.schema.MirrorCatalog;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the catalog in the store, since it is too large to repeat in every metalog entry. Keys sort by position. */
public final class CatalogStore {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogStore.class);
    private static final String PREFIX = "postgres/catalog/";
    private static final Duration INTERVAL = Duration.ofSeconds(10);

    private final Environment environment;
    private final ObjectStore store;
    private final NavigableMap<String, MirrorCatalog.Stored> staged = new ConcurrentSkipListMap<>();
    /** The last that was loaded or published. */
    private Optional<Map.Entry<String, MirrorCatalog.Stored>> current = Optional.empty();

    private String swept = "";
    private long sweptNanos;

    public CatalogStore(Environment environment, ObjectStore store) {
        this.environment = environment;
        this.store = store;
    }

    /** Returns the catalog's key. It is stored only if an entry comes to name it, so a run of DDL costs one object. */
    public String stage(long position, MirrorCatalog.Stored catalog) {
        String key = "%s%019d-%s".formatted(PREFIX, position, environment.newId());
        staged.put(key, catalog);
        return key;
    }

    /** Returns once the object exists. Any thread may call it. */
    public void ensureStored(String key) {
        MirrorCatalog.Stored catalog = staged.get(key);
        if (catalog != null) {
            Retries.createUnique(environment, store, key, compressed(catalog));
        }
    }

    private static byte[] compressed(MirrorCatalog.Stored catalog) {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(Json.bytes(catalog));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** The latest that can be read, whether or not an entry names it. */
    Optional<MirrorCatalog.Stored> newest() {
        return new Listing(environment, store, PREFIX, "\\d{19}-.+")
                .all().reversed().stream()
                        .map(this::load)
                        .flatMap(Optional::stream)
                        .findFirst();
    }

    /** Empty if it is lost or damaged. */
    public Optional<MirrorCatalog.Stored> load(String key) {
        byte[] bytes = Retries.call(environment, () -> store.get(key)).orElse(null);
        if (bytes == null) {
            return Optional.empty();
        }
        try (var in = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
            MirrorCatalog.Stored catalog = Json.parse(in.readAllBytes(), MirrorCatalog.Stored.class);
            remember(key, catalog);
            return Optional.of(catalog);
        } catch (IOException e) {
            LOG.warn("{} in the store is damaged: {}", key, e.getMessage());
            return Optional.empty();
        }
    }

    private synchronized void remember(String key, MirrorCatalog.Stored catalog) {
        current = Optional.of(Map.entry(key, catalog));
    }

    /** An entry that names this catalog is in the metalog, so no later entry can name an earlier one. */
    public synchronized void published(String key) {
        Optional.ofNullable(staged.get(key)).ifPresent(catalog -> remember(key, catalog));
        staged.headMap(key, true).clear();
        if (!key.equals(swept) || environment.nanoTime() - sweptNanos >= INTERVAL.toNanos()) {
            swept = key;
            sweptNanos = environment.nanoTime();
            Optional<MirrorCatalog.Stored> catalog =
                    current.filter(it -> it.getKey().equals(key)).map(Map.Entry::getValue);
            environment.io().execute(() -> sweep(key, catalog));
        }
    }

    /** Deletes the earlier ones. If the store has lost this one it is written again, since a capture that resumes without it must copy every table. */
    private void sweep(String published, Optional<MirrorCatalog.Stored> catalog) {
        try {
            List<String> keys =
                    store.list(PREFIX, "", 1000).stream().map(ObjectInfo::key).toList();
            keys.stream().filter(key -> key.compareTo(published) < 0).forEach(store::delete);
            if (!keys.contains(published)) {
                catalog.ifPresent(it -> Retries.createUnique(environment, store, published, compressed(it)));
            }
        } catch (StoreException e) {
            LOG.debug("The catalogs stay as they are until the next sweep", e);
        }
    }
}
