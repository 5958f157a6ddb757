package io.tidewater.scan.index;

import io.tidewater.scan.cache.Storage;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.state.IndexDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link IndexUse} of each index by tenant. They are saved beside the kept pages, so that a restarted node wants the same ones. */
final class IndexUses {
    static final String FILE = "uses";

    private static final Logger LOG = LoggerFactory.getLogger(IndexUses.class);

    /** Beyond so many, the earlier ones count half. That is a few minutes of a busy node. */
    private static final long MOST_PASSES = 1 << 20;

    /** An index that takes the place of another has the same. */
    private record Name(int tableId, int columnId) {}

    private final Map<Name, IndexUse> uses = new ConcurrentHashMap<>();
    private final Optional<Path> file;

    IndexUses(Storage storage) {
        file = storage.pageFolder().map(folder -> folder.resolve(FILE));
        file.filter(Files::exists).ifPresent(this::load);
    }

    IndexUse of(int tableId, IndexDefinition index) {
        return of(new Name(tableId, index.columnId()));
    }

    private IndexUse of(Name name) {
        IndexUse known = uses.get(name);
        return known != null ? known : uses.computeIfAbsent(name, _ -> new IndexUse());
    }

    long passes() {
        return uses.values().stream().mapToLong(IndexUse::passes).sum();
    }

    /** Lets earlier passes fade, and forgets other tables than these. */
    void tidy(Set<Integer> tableIds) {
        uses.keySet().removeIf(name -> !tableIds.contains(name.tableId));
        if (passes() > MOST_PASSES) {
            uses.values().forEach(IndexUse::halve);
        }
    }

    void save() {
        var out = new ByteOutput();
        out.writeList(Map.copyOf(uses).entrySet(), use -> {
            out.writeVarLong(use.getKey().tableId);
            out.writeVarLong(use.getKey().columnId);
            use.getValue().writeTo(out);
        });
        try {
            if (file.isPresent()) {
                Files.write(file.get(), out.toChecksummedBytes());
            }
        } catch (IOException e) {
            LOG.debug("After a restart, this node will learn again what its queries read", e);
        }
    }

    private void load(Path path) {
        try {
            ByteInput in = ByteInput.ofChecksummed(path.toString(), Files.readAllBytes(path));
            for (int left = in.readVarInt(); left > 0; left--) {
                of(new Name(in.readVarInt(), in.readVarInt())).readFrom(in);
            }
        } catch (IOException | CorruptDataException e) {
            LOG.debug("This node will learn again what its queries read", e);
        }
    }
}
