package io.tidewater.table.index;

import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.schema.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A page of a run, and where its bytes lie. Ranges count from the start of its part. */
public final class IndexPage {
    private final DataFile file;
    private final ByteRange span;
    private final @Nullable Band band;
    private final int placeInBand;

    IndexPage(DataFile file, DataFile part) {
        this.file = file;
        int from = Math.toIntExact(file.offset() - part.offset());
        span = new ByteRange(from, from + file.length());
        band = null;
        placeInBand = 0;
    }

    IndexPage(DataFile file, Band band, int placeInBand) {
        this.file = file;
        this.band = band;
        this.placeInBand = placeInBand;
        span = band.span();
    }

    /** Its offset tells it from all other pages. To read it, use {@link #open}. */
    public DataFile file() {
        return file;
    }

    /** Holds all of its bytes. The pages of a {@link Band} have the same. */
    public ByteRange span() {
        return span;
    }

    /** What reading these columns needs. */
    public List<ByteRange> ranges(List<Column> columns) {
        return band == null
                ? List.of(span)
                : band.ranges(placeInBand, id -> columns.stream().anyMatch(column -> column.id() == id));
    }

    public ParquetReader open(ByteSource part) {
        return ParquetReader.open(
                file,
                band == null
                        ? ByteSource.of(part.read(span.from(), span.length()), 0)
                        : band.source(placeInBand, part));
    }
}
