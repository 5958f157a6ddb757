package io.tidewater.apply.indexes;

import static java.util.Objects.requireNonNull;

import io.tidewater.apply.work.Workbench;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.Directory;
import io.tidewater.table.page.PartSource;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.schema.Column;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A page that a merge reads. */
record RunPage(Part part, int number, Bounds bounds) {
    /** One part of a run, in the store or in memory. */
    sealed interface Part {
        Directory directory();

        default List<RunPage> pages(Column sorted) {
            return IntStream.range(0, directory().pageCount())
                    .mapToObj(page -> new RunPage(
                            this,
                            page,
                            Bounds.of(
                                    requireNonNull(directory().stats(page, sorted)),
                                    directory().length(page))))
                    .toList();
        }
    }

    record Stored(Directory directory, Dictionaries dictionaries, ByteSource bytes) implements Part {
        /** Makes one request. */
        static Stored open(Workbench bench, DataFile part, Dictionaries dictionaries) {
            ByteSource bytes = ByteSource.of(bench.environment(), bench.store(), part);
            return new Stored(
                    new Directory(part.object(), bytes.read(part.indexOffset(), part.indexLength())),
                    dictionaries,
                    bytes);
        }
    }

    record Held(PartSource source) implements Part {
        static Held of(EncodedFile part, Dictionaries dictionaries) {
            DataFile file = part.unplaced();
            var directory =
                    new Directory("", Arrays.copyOfRange(part.bytes(), file.indexOffset(), file.footerOffset()));
            return new Held(PartSource.of(directory, dictionaries, part.bytes(), 0));
        }

        @Override
        public Directory directory() {
            return source.directory();
        }
    }

    int from() {
        return part.directory().offset(number);
    }

    int to() {
        return part.directory().offset(number + 1);
    }
}
