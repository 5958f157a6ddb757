package io.tidewater.table.metalog;

import com.google.common.collect.ImmutableSortedMap;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.source.Stretch;
import java.util.List;
import java.util.Map;

/**
 * What an entry says once the mirror has had more than one source.
 *
 * @param lastNumber the highest that a source has had
 * @param cursors by number, where each further source resumes
 * @param freshness by number, of each further source, with its own position
 * @param stretches all of the batch's commits, in order, but those that add and remove sources
 */
public record FurtherSources(
        int lastNumber,
        Map<Integer, SourceCursor> cursors,
        Map<Integer, Freshness> freshness,
        List<Stretch> stretches) {
    public static final FurtherSources NONE = new FurtherSources(0, Map.of(), Map.of(), List.of());

    public FurtherSources {
        cursors = ImmutableSortedMap.copyOf(cursors);
        freshness = ImmutableSortedMap.copyOf(freshness);
        stretches = List.copyOf(stretches);
    }
}
