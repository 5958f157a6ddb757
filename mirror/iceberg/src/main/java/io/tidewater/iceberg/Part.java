package io.tidewater.iceberg;

import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.vector.Mask;
import java.util.function.Supplier;

/**
 * One of an Iceberg table's data files, with the mirror's own types.
 *
 * @param origin names the stored bytes that it is made from
 * @param source reads {@code file}, with nothing blanked
 */
record Part(DataFile file, String origin, Supplier<ByteSource> source, Content content, Mask hidden) {}
