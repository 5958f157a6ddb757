package io.tidewater.postgres.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.objects.ObjectInfo;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogStoreTest {
    private final SeededEnvironment clock = new SeededEnvironment(1);
    private final MemoryStore store = new MemoryStore();
    private CatalogStore catalogs = new CatalogStore(clock, store);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCatalogThatTheStoreLosesIsWrittenAgain(boolean byASuccessor) {
        publish(1);
        String key = publish(2);
        if (byASuccessor) {
            catalogs = new CatalogStore(clock, store);
            catalogs.load(key);
            catalogs.published(key);
        }

        store.delete(key);
        clock.sleep(Duration.ofMinutes(1));
        catalogs.published(key);

        assertThat(store.list("", "", 10)).extracting(ObjectInfo::key).containsExactly(key);
        assertThat(new CatalogStore(clock, store).load(key)).contains(MirrorCatalog.Stored.EMPTY);
    }

    private String publish(long position) {
        String key = catalogs.stage(position, MirrorCatalog.Frozen.of(MirrorCatalog.Stored.EMPTY));
        catalogs.ensureStored(key);
        catalogs.published(key);
        return key;
    }
}
