package io.tidewater.postgres.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Json;
import io.tidewater.postgres.copy.CopyProgress;
import org.junit.jupiter.api.Test;

class BookmarkTest {
    @Test
    void theCopyThatVersion020HadInHandStartsOver() {
        Bookmark old = Json.parse("""
                {"history":5,"position_shift":0,"previous_commit":90,"commit":100,"commit_time":1,"catalog":"key","copied_through":1,
                 "copy":{"table_id":2,"since":40,"layout":7,"leaf":16400,"page":9,"slot":0,"rows":2000,"horizon":700},
                 "next_row_id":1,"complete":false}""".getBytes(UTF_8), Bookmark.class);

        assertThat(old.copies()).containsExactly(CopyProgress.lost(2));
        assertThat(old.copiedThrough()).isEqualTo(1);
        assertThat(old.restartPoint()).isEqualTo(90);
    }
}
