package io.tidewater.scan.index;

import com.google.common.base.Suppliers;
import io.tidewater.scan.cache.Storage;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What a node knows of one run: its parts, and their dictionaries. */
final class StoredRun {
    private final List<StoredPart> parts;
    private final List<StoredPart> linkParts;
    private final Supplier<SortedParts> byLabel;
    private final Supplier<SortedParts> byLink;
    private final Map<Extent, Fetched<Dictionaries>> dictionaries = new HashMap<>();
    private volatile IndexRun run;
    /** Written without a lock: a lost update only has the run dropped, or kept, one sweep apart. */
    private boolean used = true;

    /** @param strings by a column's id, the table that its codes are translated into */
    StoredRun(Storage storage, IndexRun run, IntFunction<StringTable> strings) {
        this.run = run;
        parts = run.parts().stream()
                .map(part -> new StoredPart(
                        storage,
                        part,
                        run.packed(),
                        run.dictionariesOf(part)
                                .map(extent -> dictionaries.computeIfAbsent(
                                        extent,
                                        _ -> new Fetched<>(
                                                storage,
                                                extent,
                                                bytes -> Dictionaries.decode(extent.object(), bytes, strings),
                                                Dictionaries::retainedBytes)))
                                .orElse(null)))
                .toList();
        linkParts = run.links().stream()
                .map(part -> new StoredPart(storage, part, run.packed(), null))
                .toList();
        byLabel = Suppliers.memoize(() -> new SortedParts(parts, Labels.LABEL));
        byLink = Suppliers.memoize(() -> new SortedParts(linkParts, Labels.LINK));
    }

    /** Whether it has that run's pages. */
    @SuppressWarnings("ReferenceEquality") // Versions share their runs, and comparing all parts is dear.
    boolean stands(IndexRun other) {
        if (run != other) {
            if (!run.parts().equals(other.parts()) || !run.links().equals(other.links())) {
                return false;
            }
            run = other;
        }
        return true;
    }

    void noteUse() {
        if (!used) {
            used = true;
        }
    }

    /** Whether a query has read it since this was last asked. */
    boolean takeUse() {
        boolean was = used;
        used = false;
        return was;
    }

    List<StoredPart> parts() {
        return parts;
    }

    List<StoredPart> linkParts() {
        return linkParts;
    }

    Stream<StoredPart> allParts() {
        return Stream.concat(parts.stream(), linkParts.stream());
    }

    /** Only for an index by tenant. */
    SortedParts byLabel() {
        return byLabel.get();
    }

    SortedParts byLink() {
        return byLink.get();
    }

    void release() {
        allParts().forEach(StoredPart::release);
        dictionaries.values().forEach(Fetched::release);
    }
}
