package io.tidewater.postgres.facts;

import io.tidewater.base.Environment;
import io.tidewater.dialect.collation.Aspect;
import io.tidewater.dialect.collation.CollationAttributes;
import io.tidewater.dialect.collation.Repertoire;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.facts.CollationExaminer.Listed;
import io.tidewater.table.schema.Attributes;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The thousand or so collations that come with PostgreSQL, which a query may name although no column has them. They
 * are examined briefly and a few at a time, the likeliest first.
 */
final class PredefinedCollations implements Fact {
    private static final String IDS = """
            SELECT oid::bigint FROM pg_collation WHERE oid < 16384 AND collprovider <> 'd'
              AND collencoding IN (-1, pg_char_to_encoding(current_setting('server_encoding')))
            ORDER BY oid >= 12000 AND collname !~ '^(und|en|en-US)-x-icu$|^(C|en_US)(\\.|$)',
              collname !~* '^[a-z]{2}-x-icu$|^([a-z]{2})[-_]\\1', oid
            """;

    /** So many are examined before any table is served, however long that takes. */
    private static final int FIRST = 16;

    private static final Duration WORK = Duration.ofMillis(200);
    private static final Duration REST = Duration.ofMillis(800);

    /** Each announcement repeats all that is known, so there is one only when that has grown this many times. */
    private static final int GROWTH = 3;

    private final Environment environment;
    private final SourceConnections links;
    private Attributes attributes;
    private @Nullable CollationExaminer examiner;
    private List<Listed> listed = List.of();
    private int done;
    private int described;
    private long restingUntil;

    PredefinedCollations(SourceConnections links, Attributes database) {
        this.environment = links.database().environment();
        this.restingUntil = environment.nanoTime();
        this.links = links;
        this.attributes = database.topic(topic());
    }

    @Override
    public String topic() {
        return CollationAttributes.PREDEFINED;
    }

    @Override
    public Attributes read(SourceConnection link) {
        if ((examiner != null && done == listed.size()) || environment.nanoTime() - restingUntil < 0) {
            return attributes;
        }
        // A backend keeps every locale that it has opened, so this work has connections of its own.
        try (SourceConnection own = links.connect()) {
            if (examiner == null) {
                examiner = new CollationExaminer(own, Repertoire.BRIEF, List.of(Aspect.ORDER, Aspect.CASE), attributes);
                listed = CollationExaminer.list(own, own.query(IDS, row -> row.getLong(1)));
            }
            long start = environment.nanoTime();
            for (; done < listed.size() && (done < FIRST || environment.nanoTime() - start < WORK.toNanos()); done++) {
                if (!examiner.knows(listed.get(done))) {
                    examiner.examine(own, listed.get(done));
                }
            }
        }
        restingUntil = environment.nanoTime() + REST.toNanos();
        if (done == listed.size() || done > GROWTH * described) {
            described = done;
            attributes = examiner.describe(listed);
        }
        return attributes;
    }
}
