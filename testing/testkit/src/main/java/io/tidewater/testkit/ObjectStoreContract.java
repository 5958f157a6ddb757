package io.tidewater.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.tidewater.base.Environment;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the mirror relies on. The in-memory store, the built-in store and MinIO all run it, so the fake stays honest. */
public abstract class ObjectStoreContract {
    private final String root = "contract-" + UUID.randomUUID() + "/";

    /** May be shared between tests, which keep to their own prefixes. */
    protected abstract ObjectStore store();

    @Test
    public void createsOnlyIfAbsent() {
        assertThat(store().get(root + "a")).isEmpty();
        assertThat(store().create(root + "a", new byte[] {1})).isInstanceOf(CreateResult.Created.class);
        assertThat(store().create(root + "a", new byte[] {2})).isInstanceOf(CreateResult.Exists.class);
        assertThat(store().get(root + "a").orElseThrow()).containsExactly(1);
    }

    @Test
    public void aDeletedKeyCanBeCreatedAgain() {
        put("a", new byte[] {1});
        store().delete(root + "a");
        store().delete(root + "a");
        assertThat(store().get(root + "a")).isEmpty();
        assertThat(store().get(root + "a", 0, 1)).isEmpty();
        put("a", new byte[] {2});
        assertThat(store().get(root + "a").orElseThrow()).containsExactly(2);
    }

    @Test
    public void keepsEmptyAndLargeObjects() {
        byte[] large = new byte[20 << 20];
        new SplittableRandom(1).nextBytes(large);
        put("empty", new byte[0]);
        put("large", large);
        assertThat(store().get(root + "empty").orElseThrow()).isEmpty();
        assertThat(Arrays.mismatch(store().get(root + "large").orElseThrow(), large))
                .isEqualTo(-1);
        for (int[] range : new int[][] {{0, 1}, {65_535, 2}, {1_000_003, 300_000}, {large.length - 8, 8}}) {
            assertThat(store().get(root + "large", range[0], range[1]).orElseThrow())
                    .isEqualTo(Arrays.copyOfRange(large, range[0], range[0] + range[1]));
        }
    }

    /** As after a lost reply. A service may refuse and hang up while the client is still sending. */
    @Test
    public void aLargeObjectThatIsSentAgainIsFoundToExist() {
        for (int size : new int[] {300 << 10, 3 << 20, 32 << 20}) {
            put("again" + size, new byte[size]);
            for (int attempt = 0; attempt < 3; attempt++) {
                assertThat(store().create(root + "again" + size, new byte[size]))
                        .isInstanceOf(CreateResult.Exists.class);
            }
        }
    }

    @Test
    public void aRangePastTheEndIsAnErrorAndNotAShortRead() {
        put("a", new byte[10]);
        assertThatThrownBy(() -> store().get(root + "a", 5, 6)).isInstanceOf(StoreException.PastTheEnd.class);
        assertThatThrownBy(() -> store().get(root + "a", 10, 1)).isInstanceOf(StoreException.PastTheEnd.class);
    }

    @Test
    public void keysAreText() {
        List<String> names = List.of("a b+c", "d&<e>=%2F?", "größe$changes");
        names.forEach(name -> put(name, name.getBytes(UTF_8)));
        assertThat(names(root, "", 10)).isEqualTo(names);
        names.forEach(name -> assertThat(store().get(root + name).orElseThrow())
                .asString(UTF_8)
                .isEqualTo(name));
    }

    @Test
    public void listsInOrderAcrossPages() {
        List<String> names = IntStream.range(10_000, 11_050)
                .mapToObj(number -> "in/" + number)
                .toList();
        for (List<String> wave : Lists.partition(names, 32)) {
            Environment.SYSTEM.inParallel(wave, name -> put(name, new byte[3]));
        }
        put("im", new byte[1]);
        put("io", new byte[1]);
        assertThat(names(root + "in/", "", 2000)).isEqualTo(names);
        assertThat(names(root + "in/", root + names.get(4), 1010)).isEqualTo(names.subList(5, 1015));
        assertThat(names(root + "in/", root + names.getLast(), 5)).isEmpty();
        assertThat(store().list(root + "in/", "", 1)).containsExactly(new ObjectInfo(root + names.getFirst(), 3));
    }

    @Test
    public void atMostOneOfManyRacingCreatesWinsAndItsBytesStay() {
        for (int round = 0; round < 10; round++) {
            String key = root + round;
            List<CreateResult> results = Environment.SYSTEM.inParallel(
                    IntStream.range(0, 8).boxed().toList(),
                    racer -> store().create(key, new byte[] {racer.byteValue()}));
            assertThat(results).containsOnlyOnce(new CreateResult.Created());
            assertThat(store().get(key).orElseThrow()).containsExactly(results.indexOf(new CreateResult.Created()));
        }
    }

    private String put(String name, byte[] bytes) {
        assertThat(store().create(root + name, bytes)).isInstanceOf(CreateResult.Created.class);
        return name;
    }

    private List<String> names(String prefix, String after, int limit) {
        return store().list(prefix, after, limit).stream()
                .map(object -> object.key().substring(root.length()))
                .toList();
    }
}
