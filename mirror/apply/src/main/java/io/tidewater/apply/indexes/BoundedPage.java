package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Workbench;
import io.tidewater.table.index.IndexPage;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import java.util.List;

/** A page of a run's part, with its bounds. */
record BoundedPage(DataFile part, IndexPage stored, BoundedFile bounds) {
    /** Makes one request. */
    static List<BoundedPage> allOf(Workbench bench, DataFile part, Column sorted) {
        return IndexPages.pages(part, ByteSource.of(bench.environment(), bench.store(), part)).stream()
                .map(page -> new BoundedPage(part, page, BoundedFile.of(page.file(), sorted)))
                .toList();
    }
}
