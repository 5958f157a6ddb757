package io.tidewater.postgres.history;

import com.google.common.base.Suppliers;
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
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the catalog in the store, since it is too large to repeat in every metalog entry. Keys sort by position. A large
 * one is mostly stored as a {@link CatalogPatch}.
 */
public final class CatalogStore {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogStore.class);
    private static final String PREFIX = "postgres/catalog/";
    private static final String PATCH = ".patch";
    private static final Duration INTERVAL = Duration.ofSeconds(10);

    /** A smaller catalog is stored whole as quickly as a patch. */
    private static final int MANY_TABLES = 256;

    /** @param base the whole one that it is a patch of */
    private record Version(String key, MirrorCatalog.Frozen frozen, Optional<Version> base) {
        MirrorCatalog.Stored catalog() {
            return frozen.stored().get();
        }

        List<Version> needed() {
            return Stream.concat(base.stream(), Stream.of(this)).toList();
        }

        Object content() {
            return base.<Object>map(it -> CatalogPatch.between(it.key, it.catalog(), catalog()))
                    .orElseGet(this::catalog);
        }
    }

    /** @param upload stores it and its base, once */
    private record Staged(Version version, Supplier<?> upload) {
        void store() {
            var _ = upload.get();
        }
    }

    private final Environment environment;
    private final ObjectStore store;
    private final NavigableMap<String, Staged> staged = new ConcurrentSkipListMap<>();
    /** The last that was loaded or published. */
    private Optional<Version> current = Optional.empty();

    /** Since the last load. Another node may have deleted any earlier one. */
    private Optional<Staged> lastWhole = Optional.empty();

    /** How many tables the patches of that one have held, over all that were stored. */
    private AtomicLong patched = new AtomicLong();

    private String swept = "";
    private long sweptNanos;

    public CatalogStore(Environment environment, ObjectStore store) {
        this.environment = environment;
        this.store = store;
    }

    /** Returns the catalog's key. It is stored only if an entry comes to name it, so a run of DDL costs one object. */
    public String stage(long position, MirrorCatalog.Frozen catalog) {
        long changed = lastWhole
                .map(whole -> catalog.definitions() - whole.version().frozen().definitions())
                .orElse(0L);
        AtomicLong cost = patched;
        // Patches grow with each change. This limit makes them and the whole ones cost alike.
        Optional<Staged> base =
                lastWhole.filter(_ -> catalog.tables() >= MANY_TABLES && cost.get() + changed < catalog.tables());
        String key = "%s%019d-%s%s".formatted(PREFIX, position, environment.newId(), base.isPresent() ? PATCH : "");
        var version = new Version(key, catalog, base.map(Staged::version));
        var next = new Staged(version, Suppliers.memoize(() -> {
            base.ifPresent(Staged::store);
            write(version);
            cost.addAndGet(changed);
            return key;
        }));
        staged.put(key, next);
        if (base.isEmpty()) {
            patched = new AtomicLong();
            lastWhole = Optional.of(next);
        }
        return key;
    }

    /** Returns once the object exists. Any thread may call it. */
    public void ensureStored(String key) {
        Optional.ofNullable(staged.get(key)).ifPresent(Staged::store);
    }

    private void write(Version version) {
        Retries.createUnique(environment, store, version.key(), compressed(version.content()));
    }

    private static byte[] compressed(Object catalog) {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes, 1 << 16) {
            {
                def.setLevel(Deflater.BEST_SPEED); // The next entry waits for it.
            }
        }) {
            out.write(Json.bytes(catalog));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** The latest that can be read, whether or not an entry names it. */
    Optional<MirrorCatalog.Stored> newest() {
        lastWhole = Optional.empty();
        return new Listing(environment, store, PREFIX, "\\d{19}-.+")
                .all().reversed().stream()
                        .map(this::load)
                        .flatMap(Optional::stream)
                        .findFirst();
    }

    /** Empty if it is lost or damaged. */
    public Optional<MirrorCatalog.Stored> load(String key) {
        lastWhole = Optional.empty();
        Optional<Version> found = read(key);
        found.ifPresent(this::remember);
        return found.map(Version::catalog);
    }

    private Optional<Version> read(String key) {
        byte[] bytes = Retries.call(environment, () -> store.get(key)).orElse(null);
        if (bytes == null) {
            return Optional.empty();
        }
        try (var in = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
            if (!key.endsWith(PATCH)) {
                return Optional.of(new Version(
                        key,
                        MirrorCatalog.Frozen.of(Json.parse(in.readAllBytes(), MirrorCatalog.Stored.class)),
                        Optional.empty()));
            }
            CatalogPatch patch = Json.parse(in.readAllBytes(), CatalogPatch.class);
            return read(patch.base())
                    .map(base -> new Version(
                            key, MirrorCatalog.Frozen.of(patch.appliedTo(base.catalog())), Optional.of(base)));
        } catch (IOException e) {
            LOG.warn("{} in the store is damaged: {}", key, e.getMessage());
            return Optional.empty();
        }
    }

    private synchronized void remember(Version version) {
        current = Optional.of(version);
    }

    /** An entry that names this catalog is in the metalog, so no later entry can name an earlier one. */
    public synchronized void published(String key) {
        Optional.ofNullable(staged.get(key)).map(Staged::version).ifPresent(this::remember);
        staged.headMap(key, true).clear();
        if (!key.equals(swept) || environment.nanoTime() - sweptNanos >= INTERVAL.toNanos()) {
            swept = key;
            sweptNanos = environment.nanoTime();
            current.filter(it -> it.key().equals(key))
                    .ifPresent(it -> environment.io().execute(() -> sweep(it)));
        }
    }

    /** Deletes the earlier ones. If the store has lost this one it is written again, since a capture that resumes without it must copy every table. */
    private void sweep(Version published) {
        try {
            List<String> keys =
                    store.list(PREFIX, "", 1000).stream().map(ObjectInfo::key).toList();
            String oldestNeeded = published.needed().getFirst().key();
            keys.stream()
                    .filter(key -> key.compareTo(published.key()) < 0 && !key.equals(oldestNeeded))
                    .forEach(store::delete);
            published.needed().stream().filter(it -> !keys.contains(it.key())).forEach(this::write);
        } catch (StoreException e) {
            LOG.debug("The catalogs stay as they are until the next sweep", e);
        }
    }
}
