package io.tidewater.query.table;

import com.google.common.base.Preconditions;
import io.tidewater.engine.result.Answer;
import io.tidewater.query.view.StoredFile;
import io.tidewater.scan.Batch;
import io.tidewater.table.vector.LongVector;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The rows that a {@code DELETE} has found, with a bit for each row of the files that have any. */
public final class DeletedRows {
    private final Map<Long, BitSet> byFile = new HashMap<>();

    /** @param ids its one column has them, each any number of times */
    public DeletedRows(Answer ids) {
        for (Batch batch = ids.next(); batch != null; batch = ids.next()) {
            var column = (LongVector) batch.columns().getFirst();
            for (int row = 0; row < batch.size(); row++) {
                long id = column.get(row);
                byFile.computeIfAbsent(id >>> StoredFile.ROW_BITS, _ -> new BitSet())
                        .set((int) (id & ((1 << StoredFile.ROW_BITS) - 1)));
            }
        }
    }

    public long count() {
        return byFile.values().stream().mapToLong(BitSet::cardinality).sum();
    }

    /** Gives the writer the other rows of the files that lose any, and returns those files. */
    public List<StoredFile> rewrite(List<StoredFile> all, TableWriter writer) {
        List<StoredFile> losing =
                all.stream().filter(file -> byFile.containsKey(file.number())).toList();
        Preconditions.checkState(losing.size() == byFile.size(), "A row to delete is in none of its table's files");
        for (StoredFile file : losing) {
            BitSet deleted = Objects.requireNonNull(byFile.get(file.number()));
            if (deleted.cardinality() < file.rows()) {
                writer.addRest(file, deleted);
            }
        }
        return losing;
    }
}
