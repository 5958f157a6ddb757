package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.work.Outputs;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.page.EncodedPage;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.TargetFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes one run from target files, in one pass through the store. Each thread sorts a batch of entries at a time, and holds it
 * packed. Large tenants' pages are stored as they fill parts, and the others are merged when all files are read.
 */
final class RunSorter {
    /**
     * What a run may take.
     *
     * @param heldBytes the heap for packed entries and their labels
     * @param mayEndEarly whether the run covers only its first files once that is full
     * @param disk has the keys of parents
     */
    record Means(int threads, long heldBytes, boolean mayEndEarly, KeyDisk disk, Overlap overlap) {
        Means(int threads, long heldBytes, boolean mayEndEarly, KeyDisk disk) {
            this(threads, heldBytes, mayEndEarly, disk, Overlap.NONE);
        }
    }

    /** A page of a tenant's own with so many rows is stored as it was packed. */
    private static final int FINISHED_PAGE_ROWS = 6144;

    private static final int LINKS_AT_ONCE = 1 << 16;

    private final Workbench bench;
    private final IndexSource source;
    private final EntryLayout layout;
    private final Means means;
    private final RunOutput output;
    private final HeldPages held;
    private final Set<Long> refused = new ConcurrentSkipListSet<>();
    private final Queue<DataFile> earlyParts = new ConcurrentLinkedQueue<>();
    private Optional<CodeMap> labels = Optional.empty();

    RunSorter(Workbench bench, IndexSource source, Means means, Supplier<String> names) {
        this.bench = bench;
        this.source = source;
        this.means = means;
        layout = source.layout();
        output = new RunOutput(bench, names);
        held = new HeldPages(bench.limits(), layout, output.dictionaries());
    }

    /** @param files in the order of their ids */
    IndexRunWriter.Outcome write(List<TargetFile> files) {
        List<List<Loads.Share>> shares = source.shares(files, means.threads);
        int threads = Math.clamp(shares.size(), 1, means.threads);
        var claims = new FileClaims(shares, source.index().isChild() ? label(shares, files, threads) : files.size());
        // The estimates that admit files may prove far too low, which must cost those their place, and not the node its
        // life.
        long most = 2 * means.heldBytes + 2 * bench.limits().indexedGroupBytes();
        List<Worker> workers = IntStream.range(0, threads)
                .mapToObj(_ -> new Worker(claims, threads == 1, most))
                .toList();
        inTurn(claims, workers, Worker::run);
        if (!refused.isEmpty()) {
            return new IndexRunWriter.Outcome(Optional.empty(), List.copyOf(refused));
        }
        source.checkWanted();
        means.overlap.hasRead(held.bytes() + labelBytes());
        List<DataFile> parts = held.isEmpty()
                ? output.write(layout, List.of(), true, writer -> writer.add(workers.getFirst().entries))
                : mergeHeld();
        return IndexRunWriter.Outcome.of(output.finish(
                files.stream().limit(claims.files()).map(TargetFile::id).toList(),
                parts,
                labels.map(this::writeLinks).orElse(List.of()),
                source.labelled()));
    }

    /** Finds the labels for the children in some first files, and returns how many those are. */
    private int label(List<List<Loads.Share>> shares, List<TargetFile> files, int threads) {
        var claims = new FileClaims(shares, files.size());
        var referred = new Referred(bench.limits(), source.isByShard());
        long mostCodes = means.heldBytes / 2 / source.ancestry().bytesPerCode();
        inTurn(claims, Collections.nCopies(threads, referred), _ -> {
            for (List<Loads.Share> some = claims.take(); !some.isEmpty(); some = claims.take()) {
                refused.addAll(source.readReferring(some, referred));
                means.overlap.awaitRoom(referred.count() * source.ancestry().bytesPerCode());
                if (means.mayEndEarly && referred.count() > mostCodes) {
                    claims.close();
                }
            }
        });
        if (refused.isEmpty()) {
            labels = source.label(referred, files.subList(0, claims.files()), means.threads);
        }
        return refused.isEmpty() ? claims.files() : 0;
    }

    /** The failure of one thread ends the others' work too. */
    private <T> void inTurn(FileClaims claims, List<T> threads, Consumer<T> work) {
        bench.computeAside(threads, threads.size(), thread -> {
            try {
                work.accept(thread);
                return thread;
            } catch (RuntimeException e) {
                claims.abandon();
                throw e;
            }
        });
    }

    private List<DataFile> mergeHeld() {
        List<DataFile> last = new PartMerger(bench, layout, held.takeAll(), this::stringsOf)
                .merge(ValueRange.ALL, output, held.left(), means.threads);
        return earlyParts.isEmpty()
                ? last
                : Stream.concat(last.stream(), earlyParts.stream())
                        .sorted(Comparator.comparing(
                                part -> requireNonNull(part.stats(Labels.LABEL).min()), ValueOrder.INTEGERS))
                        .toList();
    }

    private long labelBytes() {
        return labels.map(CodeMap::retainedBytes).orElse(0L);
    }

    private StringTable stringsOf(int columnId) {
        return output.dictionaries().of(columnId).table();
    }

    private List<DataFile> writeLinks(CodeMap labelled) {
        CodeMap.Links links = labelled.links();
        int perThread = Math.max(bench.limits().partBytes() / 16, Math.ceilDiv(links.size(), means.threads));
        int pieces = Math.ceilDiv(links.size(), perThread);
        return bench
                .computeAside(
                        IntStream.range(0, pieces).boxed().toList(),
                        means.threads,
                        piece -> output.write(EntryLayout.LINKS, List.of(), pieces == 1, writer -> {
                            var some = new EntryBuffer(EntryLayout.LINKS);
                            int end = (int) Math.min(links.size(), (piece + 1L) * perThread);
                            for (int from = piece * perThread; from < end; from += LINKS_AT_ONCE) {
                                some.clear();
                                links.appendTo(some, from, Math.min(end, from + LINKS_AT_ONCE));
                                writer.add(some);
                            }
                        }))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** One thread's part in reading the files. Once any file is refused, it only looks for others that are. */
    private final class Worker {
        private final FileClaims claims;
        private final boolean isAlone;
        private final long mostHeldBytes;
        private final Outputs outputs = output.newOutputs();
        private EntryBuffer entries = new EntryBuffer(layout);

        Worker(FileClaims claims, boolean isAlone, long mostHeldBytes) {
            this.claims = claims;
            this.isAlone = isAlone;
            this.mostHeldBytes = mostHeldBytes;
        }

        void run() {
            var reader = new EntryReader(source, labels, entries);
            HeldPages.Packer packer = held.new Packer();
            long batchBytes = bench.limits().sortedBytes() / (isAlone ? 1 : 2);
            for (List<Loads.Share> some = claims.take(); !some.isEmpty(); some = claims.take()) {
                refused.addAll(reader.read(some, () -> {
                    if (entries.heapBytes() >= batchBytes) {
                        pack(packer);
                    }
                    return held.bytes() <= mostHeldBytes || !refused.isEmpty();
                }));
            }
            // The only batch of a small run is written as it is.
            if (!isAlone || !held.isEmpty()) {
                pack(packer);
                entries = new EntryBuffer(layout);
            }
            outputs.finish();
        }

        private void pack(HeldPages.Packer packer) {
            if (refused.isEmpty()) {
                packer.add(entries);
            }
            entries.clear();
            long room = means.heldBytes - labelBytes();
            for (Optional<HeldPages.Chain> chain = held.takeLeaving(room);
                    chain.isPresent();
                    chain = held.takeLeaving(room)) {
                store(chain.get());
            }
            means.overlap.awaitRoom(held.bytes() + labelBytes());
            if (means.mayEndEarly && held.bytes() > room) {
                claims.close();
            }
        }

        private void store(HeldPages.Chain chain) {
            earlyParts.addAll(output.write(layout, List.of(), outputs, writer -> {
                List<EncodedPage> small = new ArrayList<>();
                for (EncodedPage page : chain.pages()) {
                    if (page.rows() >= FINISHED_PAGE_ROWS) {
                        writer.addPage(page);
                    } else {
                        small.add(page);
                    }
                }
                new PageMerger(bench, layout, RunSorter.this::stringsOf, entries)
                        .merge(List.of(held.inputOf(small)), ValueRange.ALL, writer);
            }));
        }
    }
}
