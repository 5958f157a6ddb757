package io.tidewater.table.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.tidewater.base.Environment;
import io.tidewater.objects.Listing;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import java.util.List;
import java.util.Optional;

/** Where apply names the tables of which the store has lost rows, so that capture can copy them again. */
public final class LostTables {
    private static final String PREFIX = "lost/";

    /** One of the objects that a table has lost, which is back once it has this size and not that damage. */
    public record Loss(String object, long leastSize, Optional<Damage> damage) {
        private String lines() {
            return object + "\n" + leastSize
                    + damage.map(it -> "\n" + it.extent().offset() + "\n"
                                    + it.extent().length() + "\n" + it.checksum())
                            .orElse("");
        }

        private static Loss of(List<String> lines) {
            String object = lines.getFirst();
            return new Loss(
                    object,
                    lines.size() > 1 ? Long.parseLong(lines.get(1)) : 0,
                    lines.size() > 4
                            ? Optional.of(new Damage(
                                    new Extent(object, Long.parseLong(lines.get(2)), Integer.parseInt(lines.get(3))),
                                    Integer.parseInt(lines.get(4))))
                            : Optional.empty());
        }
    }

    private final Environment environment;
    private final ObjectStore store;

    public LostTables(Environment environment, ObjectStore store) {
        this.environment = environment;
        this.store = store;
    }

    public List<Integer> ids() {
        return new Listing(environment, store, PREFIX, "\\d{1,9}")
                .all().stream()
                        .map(key -> Integer.valueOf(key.substring(PREFIX.length())))
                        .toList();
    }

    /** Those whose object has not come back. Apply may be down, and so unable to take its word back. */
    public List<Integer> stillLost() {
        return ids().stream()
                .filter(id -> lossOf(id)
                        .filter(loss -> !Extent.isStored(environment, store, loss.object(), loss.leastSize())
                                || loss.damage()
                                        .filter(it -> it.persists(environment, store))
                                        .isPresent())
                        .isPresent())
                .toList();
    }

    public Optional<Loss> lossOf(int tableId) {
        return Retries.call(environment, () -> store.get(PREFIX + tableId))
                .map(bytes -> Splitter.on('\n').splitToList(new String(bytes, UTF_8)))
                .map(Loss::of);
    }

    public void add(int tableId, Loss loss) {
        Retries.createUnique(environment, store, PREFIX + tableId, loss.lines().getBytes(UTF_8));
    }

    public void remove(int tableId) {
        Retries.call(environment, () -> {
            store.delete(PREFIX + tableId);
            return tableId;
        });
    }
}
