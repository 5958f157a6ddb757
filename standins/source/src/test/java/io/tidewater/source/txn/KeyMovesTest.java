package io.tidewater.source.txn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.primitives.Ints;
import io.tidewater.pgsql.PgException;
import io.tidewater.source.txn.KeyMoves.RowId;
import org.junit.jupiter.api.Test;

class KeyMovesTest {
    private final KeyMoves moves = new KeyMoves(1L << 30);

    private static RowId row(int key) {
        return new RowId(Ints.toByteArray(key), 1);
    }

    private void commit(long position, int firstKey, int count) {
        KeyMoves.Moves own = moves.new Moves();
        for (int key = firstKey; key < firstKey + count; key++) {
            own.add(row(key), row(-key));
        }
        moves.add(own);
        own.committedAt(position);
        own.release();
    }

    @Test
    void aRowThatMayHaveMovedIsNeverTakenForDeleted() {
        commit(1, 1, 10);
        assertThat(moves.follow(row(3), 0).orElseThrow().key()).isEqualTo(row(-3).key());
        assertThat(moves.follow(row(11), 0)).isEmpty();

        commit(2, 100, 30_000);
        assertThatExceptionOfType(PgException.class).isThrownBy(() -> moves.follow(row(29_000), 1));

        for (int position = 3; position < 9; position++) {
            commit(position, position * 100_000, 20_000);
        }
        assertThatExceptionOfType(PgException.class).isThrownBy(() -> moves.follow(row(300_000), 2));
        assertThat(moves.follow(row(11), 7)).isEmpty();
    }
}
