package io.tidewater.apply.keys;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.tidewater.apply.work.Masks;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyMerge;
import io.tidewater.table.key.LongKeys;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.KeyRun;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Merges the keys of runs of files, and older key runs, into one key run. It holds a few pages of each at a time. */
public final class KeyRunWriter {
    /** Small, since a lookup of one key fetches a whole page. */
    private static final int PAGE_SPANS = 1024;

    /** Long keys end a page sooner. */
    private static final int PAGE_KEY_BYTES = 1 << 20;

    private static final int READ_AHEAD = 16;

    private final Workbench bench;
    private final KeyCache cache;
    private final Supplier<String> names;
    private final List<KeyRun.Part> parts = new ArrayList<>();
    private final List<KeyPage.Place> places = new ArrayList<>();
    private final ByteOutput object = new ByteOutput();
    private String name = "";

    public KeyRunWriter(Workbench bench, KeyCache cache, Supplier<String> names) {
        this.bench = bench;
        this.cache = cache;
        this.names = names;
    }

    /** @param fileRuns each in the order of its keys */
    public KeyRun write(
            TableState table, DeleteVectors vectors, List<List<TargetFile>> fileRuns, List<KeyRun> keyRuns) {
        List<TargetFile> covered = Stream.concat(
                        keyRuns.stream()
                                .flatMap(run -> run.fileIds().stream())
                                .filter(table.files()::containsKey)
                                .map(table::file),
                        fileRuns.stream().flatMap(List::stream))
                .toList();
        Map<Long, Mask> deletes = Masks.of(bench, vectors, covered);
        List<Iterator<RowBlock>> streams = Stream.concat(
                        fileRuns.stream()
                                .map(run -> pages(
                                        table.schema(), run, bench.limits().taskBytes() / fileRuns.size())),
                        keyRuns.stream().map(this::pages))
                .map(pages -> Iterators.transform(
                        Iterators.concat(Iterators.transform(pages, KeyPage::pieces)),
                        page -> page.liveIn(deletes).block()))
                .toList();
        List<RowBlock> waiting = new ArrayList<>();
        int spans = 0;
        long keyBytes = 0;
        for (KeyMerge merge = new KeyMerge(KeyPage::keys, streams); merge.hasNext(); ) {
            KeyMerge.Merged merged = requireNonNull(merge.next());
            waiting.add(merged.rows().block());
            keyBytes += LongKeys.stringBytes(
                    merged.keys().vectors(), 0, merged.keys().size());
            spans += waiting.getLast().size();
            if (spans >= PAGE_SPANS || keyBytes >= PAGE_KEY_BYTES || !merge.hasNext()) {
                RowBlock block = RowBlock.concat(waiting);
                int pages = Math.clamp(Math.max(spans / PAGE_SPANS, keyBytes / PAGE_KEY_BYTES), 1, spans);
                for (long page = 0; page < pages; page++) {
                    add(KeyPage.of(block.slice((int) (spans * page / pages), (int) (spans * (page + 1) / pages))));
                }
                waiting.clear();
                spans = 0;
                keyBytes = 0;
            }
        }
        endPart();
        return new KeyRun(covered.stream().map(TargetFile::id).toList(), parts);
    }

    private Iterator<KeyPage> pages(TableSchema table, List<TargetFile> run, long share) {
        long budget = KeyEncoding.of(table).isFixedWidth() ? Long.MAX_VALUE : share;
        return Iterators.concat(Iterators.transform(run.iterator(), file -> {
            List<List<KeyCache.Group>> waves = Lists.partition(
                    cache.groups(table, file.file()),
                    Math.clamp(budget / KeyCache.keyBytes(file.file()), 1, READ_AHEAD));
            return Iterators.transform(
                    Iterators.concat(Iterators.transform(waves.iterator(), wave -> cache.spans(table, wave))),
                    spans -> KeyPage.of(spans, file.id()));
        }));
    }

    /** A few neighbouring pages at a time, by one request and past the cache. */
    private Iterator<KeyPage> pages(KeyRun run) {
        return Iterators.concat(Iterators.transform(
                run.parts().iterator(),
                part -> Iterators.concat(Iterators.transform(
                        Iterators.partition(cache.places(List.of(part)).iterator(), 4 * READ_AHEAD), wave -> {
                            Extent first = wave.getFirst().extent();
                            ByteSource bytes = ByteSource.of(
                                    new Extent(
                                                    first.object(),
                                                    first.offset(),
                                                    wave.stream()
                                                            .mapToInt(place -> place.extent()
                                                                    .length())
                                                            .sum())
                                            .read(bench.environment(), bench.store()),
                                    -first.offset());
                            return Iterators.transform(
                                    wave.iterator(),
                                    place -> KeyPage.decode(bytes.read(
                                            (int) place.extent().offset(),
                                            place.extent().length())));
                        }))));
    }

    private void add(KeyPage page) {
        if (places.isEmpty()) {
            name = names.get();
        }
        byte[] bytes = page.encode();
        places.add(new KeyPage.Place(page.range(), new Extent(name, object.size(), bytes.length)));
        object.write(bytes);
        if (object.size() >= bench.limits().fileBytes() / 2) {
            endPart();
        }
    }

    private void endPart() {
        if (!places.isEmpty()) {
            byte[] directory = KeyPage.encodeDirectory(places);
            parts.add(new KeyRun.Part(
                    places.getFirst().keys().span(places.getLast().keys()),
                    new Extent(name, object.size(), directory.length)));
            object.write(directory);
            bench.create(name, object.toByteArray());
            object.resize(0);
            places.clear();
        }
    }
}
