package io.tidewater.postgres.facts;

import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.install.Exclusions;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ChoiceMarks;
import org.jspecify.annotations.Nullable;

/**
 * Lists what a new choice leaves out, as {@link ChoiceMarks#AHEAD}. Describing a table waits for its lock and for open DDL, which any
 * role can hold. This waits for neither, so readers lose their access at once.
 */
final class ExcludedAhead implements Fact {
    private static final String QUERY = """
            SELECT * FROM (
              SELECT oid::text, CASE WHEN @mirror@.obstacle(oid) ~ '^(excluded|withheld)' THEN '0'
                ELSE (SELECT string_agg((hidden).number::text, ',') FROM @mirror@.hidden_columns(oid) WHERE NOT allowed) END
              FROM pg_class WHERE CASE WHEN relkind IN ('r', 'p') AND oid >= 16384 AND NOT relispartition
                THEN @mirror@.is_published(oid) ELSE relkind = 'm' END OFFSET 0) found(name, numbers)
            WHERE numbers IS NOT NULL""";

    private final CatalogChanges changes;
    private final Attributes published;
    private @Nullable Attributes found;

    ExcludedAhead(CatalogChanges changes, Attributes published) {
        this.changes = changes;
        this.published = published;
    }

    @Override
    public String topic() {
        return ChoiceMarks.AHEAD;
    }

    /** Capture resumes with each new choice, so one look is enough. */
    @Override
    public Attributes read(SourceConnection link) {
        if (found == null) {
            Attributes choice = Exclusions.lastChoice(link);
            found = published.equals(Attributes.NONE) || choice.equals(published.topic(ChoiceMarks.IN_FORCE))
                    ? Attributes.NONE
                    : new PolledFact(changes, topic(), QUERY).read(link).withTopic(ChoiceMarks.IN_FORCE, choice);
        }
        return found;
    }
}
