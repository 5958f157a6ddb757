package io.tidewater.scan.page;

import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.table.page.Blocks;
import io.tidewater.table.page.ColumnBuffer;
import io.tidewater.table.schema.Column;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The live rows of one position that all tenants' searches ask for beside their own, such as the public ones. */
public final class CommonRows {
    private static final int MOST_BYTES = 1 << 20;

    private record Held(List<Integer> ids, List<ColumnBuffer> columns) implements Block {
        @Override
        public void read(Column column, int[] rows, int count, ColumnBuffer into) {
            into.append(columns.get(ids.indexOf(column.id())), rows, 0, count);
        }
    }

    private final List<Held> blocks = new ArrayList<>();
    private int size;

    private CommonRows() {}

    /** Null if they are many. */
    public static @Nullable CommonRows of(Scan scan, List<Column> columns) {
        var common = new CommonRows();
        List<Integer> ids = columns.stream().map(Column::id).toList();
        long bytes = 0;
        Scan.Cursor cursor = scan.open().cursor(Blocks.ROWS);
        for (Batch batch; (batch = cursor.next()) != null; common.size += batch.size()) {
            if (common.blocks.isEmpty() || common.rows(common.blocks() - 1) + batch.size() > Blocks.ROWS) {
                common.blocks.add(new Held(
                        ids,
                        columns.stream()
                                .map(column -> new ColumnBuffer(column.type().isLong()))
                                .toList()));
            }
            for (int i = 0; i < columns.size(); i++) {
                ColumnBuffer buffer = common.blocks.getLast().columns.get(i);
                bytes -= buffer.size() == 0 ? 0 : buffer.retainedBytes();
                buffer.append(batch.columns().get(i), 0, batch.size());
                bytes += buffer.retainedBytes();
            }
            if (bytes > MOST_BYTES) {
                return null;
            }
        }
        return common;
    }

    int size() {
        return size;
    }

    int blocks() {
        return blocks.size();
    }

    int rows(int block) {
        return blocks.get(block).columns.getFirst().size();
    }

    Block block(int number) {
        return blocks.get(number);
    }
}
