package io.tidewater.capture;

import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.source.SourceMark;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Stands in for a shard that is being removed. Its one commit drops the shard's tables, which deletes their rows from the united ones. */
final class Departure implements ChangeSource {
    private final Environment environment;
    private final List<Integer> tables;
    private Optional<SourceCursor> unsent = Optional.empty();
    private final Position position;
    private volatile boolean hasEnded;

    /** @param tables by their own ids */
    Departure(Environment environment, SourceMark shard, List<Integer> tables) {
        this.environment = environment;
        this.tables = tables;
        position = new Position(shard.position() + 1);
    }

    boolean hasEnded() {
        return hasEnded;
    }

    @Override
    public void resume(Optional<SourceCursor> published) {
        unsent = published
                .filter(last -> last.position().isBefore(position))
                .map(last -> new SourceCursor(last.identity(), position, last.historyHash(), last.resumeToken()));
    }

    @Override
    public boolean read(ChangeSink sink, Duration patience) {
        unsent.ifPresentOrElse(
                cursor -> {
                    tables.forEach(table -> sink.dropTable(0, table));
                    sink.commit(0, position, Pipeline.micros(environment), () -> cursor);
                },
                () -> environment.sleep(patience));
        unsent = Optional.empty();
        return false;
    }

    @Override
    public boolean stillLeads() {
        return true;
    }

    @Override
    public void published(SourceCursor cursor) {
        hasEnded = cursor.position().equals(position);
    }

    @Override
    public void pendingRows(long rows, Position through) {}
}
