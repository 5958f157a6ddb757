package io.tidewater.postgres.facts;

import com.google.common.primitives.Longs;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.WriterTopics;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The transactions whose own additions to a fact the mirror holds. Each is taken back after a look that sees its work. */
final class WriterLists {
    private final PolledFact fact;
    private final WriterTopics topics;
    private final Set<Long> writers = ConcurrentHashMap.newKeySet();
    private List<Long> ended = List.of();

    WriterLists(PolledFact fact, WriterTopics topics, Attributes published) {
        this.fact = fact;
        this.topics = topics;
        writers.addAll(topics.writers(published));
    }

    Fact fact() {
        return fact;
    }

    /** Any thread may call it. */
    void add(long writer) {
        writers.add(writer);
    }

    /** A commit is in the log before others can see it. Its lock, which has the low half of its id, goes only after that. */
    void beforeLook(SourceConnection link) {
        long[] known = Longs.toArray(writers);
        ended = known.length == 0 ? List.of() : link.query("""
                SELECT writer FROM unnest(?::bigint[]) writer WHERE (writer & 4294967295) NOT IN (
                  SELECT transactionid::text::bigint FROM pg_locks WHERE locktype = 'transactionid')""", row -> row.getLong(1), known);
        if (!ended.isEmpty()) {
            fact.hurry();
        }
    }

    /** Once the fact has been announced. */
    void afterLook(SourceConnection link) {
        for (long writer : ended) {
            writers.remove(writer);
            FactWriter.announce(link, topics.of(writer), Attributes.NONE);
        }
    }
}
