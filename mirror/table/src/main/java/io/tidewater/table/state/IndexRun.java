package io.tidewater.table.state;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.parquet.DataFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An index's entries for some target files, sorted by value or by label. It has one for every row that was live in them when it was
 * written, unless the value is NULL and names no tenant. So it stays right as rows are deleted and files removed.
 *
 * @param fileIds ascending
 * @param parts in the order of their values. Each is a series of pages, and has their directory in the place of an index.
 * @param links for a child table, parts that have each pair of {@link Labels#LINK} and {@link Labels#LABEL} among the entries at
 *     least once, sorted by both
 * @param packed false for a run of format 4 or before. Its pages are Parquet files, and its labels are the tenants' codes.
 * @param dictionaries by {@link Extent#of the extent} of each part whose pages may have codes. Neighbours mostly share theirs.
 */
public record IndexRun(
        List<Long> fileIds,
        List<DataFile> parts,
        List<DataFile> links,
        Labelled labelled,
        boolean packed,
        Map<Extent, Extent> dictionaries) {
    /**
     * When a child table's entries got their labels. Each has {@link Labels#NONE}, or the tenant of a parent that was live at
     * some position from this one on.
     *
     * @param millis by the log's clock
     */
    public record Labelled(long position, long millis) {
        public static final Labelled NEVER = new Labelled(0, 0);

        public static Labelled in(MirrorState state) {
            return new Labelled(state.applied().position().value(), state.clockMillis());
        }

        /** For the entries of all these runs together. */
        public static Labelled earliest(List<IndexRun> runs) {
            return runs.stream()
                    .filter(run -> !run.links.isEmpty())
                    .map(IndexRun::labelled)
                    .reduce((one, other) ->
                            new Labelled(Math.min(one.position, other.position), Math.min(one.millis, other.millis)))
                    .orElse(NEVER);
        }
    }

    public IndexRun {
        fileIds = List.copyOf(fileIds);
        parts = List.copyOf(parts);
        links = List.copyOf(links);
        labelled = links.isEmpty() ? Labelled.NEVER : labelled;
        dictionaries = Map.copyOf(dictionaries);
    }

    /** A packed run of the parts and links of these, which have the same files and hold ascending ranges. */
    public static IndexRun joining(List<IndexRun> ranges) {
        Map<Extent, Extent> dictionaries = new HashMap<>();
        ranges.forEach(range -> dictionaries.putAll(range.dictionaries));
        return new IndexRun(
                ranges.getFirst().fileIds,
                ranges.stream().flatMap(range -> range.parts.stream()).toList(),
                ranges.stream().flatMap(range -> range.links.stream()).toList(),
                Labelled.earliest(ranges),
                true,
                dictionaries);
    }

    public IndexRun(List<Long> fileIds, List<DataFile> parts, List<DataFile> links, Labelled labelled) {
        this(fileIds, parts, links, labelled, false, Map.of());
    }

    public IndexRun(List<Long> fileIds, List<DataFile> parts, List<DataFile> links) {
        this(fileIds, parts, links, Labelled.NEVER);
    }

    /** A file is in one run of an index at most, so its first file names a run. */
    public long id() {
        return fileIds.getFirst();
    }

    /** Empty if the part's pages have no codes. */
    public Optional<Extent> dictionariesOf(DataFile part) {
        return Optional.ofNullable(dictionaries.get(Extent.of(part)));
    }

    /** Each once, in the order of the parts. */
    public List<Extent> allDictionaries() {
        return dictionaries.isEmpty()
                ? List.of()
                : parts.stream()
                        .flatMap(part -> dictionariesOf(part).stream())
                        .distinct()
                        .toList();
    }

    /** Only some of its parts and links. */
    public IndexRun with(List<DataFile> someParts, List<DataFile> someLinks) {
        Map<Extent, Extent> needed = new HashMap<>();
        someParts.forEach(part -> dictionariesOf(part).ifPresent(extent -> needed.put(Extent.of(part), extent)));
        return new IndexRun(fileIds, someParts, someLinks, labelled, packed, needed);
    }

    public IndexRun withFileIds(List<Long> ids) {
        return new IndexRun(ids, parts, links, labelled, packed, dictionaries);
    }

    public long entries() {
        return parts.stream().mapToLong(DataFile::rows).sum();
    }

    public long bytes() {
        return stored().mapToLong(DataFile::length).sum()
                + allDictionaries().stream().mapToLong(Extent::length).sum();
    }

    /** The live rows of those of its files that the table still has. */
    public long liveRows(TableState table) {
        return fileIds.stream()
                .filter(table.files()::containsKey)
                .mapToLong(id -> table.file(id).liveRows())
                .sum();
    }

    /** The parts of its entries and of its links. */
    public Stream<DataFile> stored() {
        return Stream.concat(parts.stream(), links.stream());
    }

    public Stream<String> objects() {
        return Stream.concat(
                stored().map(DataFile::object), allDictionaries().stream().map(Extent::object));
    }

    public void writeTo(ByteOutput out) {
        if (packed || !links.isEmpty()) {
            out.writeVarLong(0); // A run has files, so this cannot be taken for their number.
            if (packed) {
                out.writeVarLong(0); // Format 4 has links here, and at least one.
            }
            writeParts(links, out);
            out.writeVarLong(labelled.position);
            out.writeVarLong(labelled.millis);
        }
        out.writeList(fileIds, out::writeVarLong);
        writeParts(parts, out);
        if (packed) {
            List<Extent> all = allDictionaries();
            out.writeList(all, extent -> extent.writeTo(out));
            parts.forEach(part ->
                    out.writeVarLong(dictionariesOf(part).map(all::indexOf).orElse(-1) + 1L));
        }
    }

    public static IndexRun readFrom(ByteInput in) {
        List<Long> fileIds = in.readList(in::readVarLong);
        if (!fileIds.isEmpty()) {
            return new IndexRun(fileIds, readParts(in), List.of());
        }
        List<DataFile> first = readParts(in);
        boolean packed = first.isEmpty();
        List<DataFile> links = packed ? readParts(in) : first;
        var labelled = new Labelled(in.readVarLong(), in.readVarLong());
        List<Long> files = in.readList(in::readVarLong);
        List<DataFile> parts = readParts(in);
        return new IndexRun(files, parts, links, labelled, packed, packed ? readDictionaries(parts, in) : Map.of());
    }

    private static Map<Extent, Extent> readDictionaries(List<DataFile> parts, ByteInput in) {
        List<Extent> all = in.readList(() -> Extent.readFrom(in));
        Map<Extent, Extent> dictionaries = new HashMap<>();
        for (DataFile part : parts) {
            int number = in.readVarInt();
            if (number > 0) {
                dictionaries.put(Extent.of(part), all.get(number - 1));
            }
        }
        return dictionaries;
    }

    private static void writeParts(List<DataFile> parts, ByteOutput out) {
        out.writeList(parts, part -> {
            out.writeString(part.object());
            part.writeWithoutObject(out);
        });
    }

    private static List<DataFile> readParts(ByteInput in) {
        return in.readList(() -> DataFile.readFrom(in, in.readString()));
    }
}
