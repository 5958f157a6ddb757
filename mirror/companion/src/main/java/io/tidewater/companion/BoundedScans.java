package io.tidewater.companion;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.companion.schema.Excerpt;
import io.tidewater.companion.server.Scans;
import io.tidewater.dialect.collation.Aspect;
import io.tidewater.dialect.collation.Collation;
import io.tidewater.dialect.collation.Collations;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The scans of one statement, held to its limit of rows and to the characters that its collations are proven on. */
final class BoundedScans implements Scans {
    private static final Set<Aspect> ASPECTS = Set.of(Aspect.ORDER, Aspect.CASE);

    /** The mirror has refused a scan that has conditions. PostgreSQL may send it any function of an outer row's values. */
    static final class ConditionRefused extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final PgException refusal;

        ConditionRefused(PgException refusal) {
            super(refusal);
            this.refusal = refusal;
        }

        PgException refusal() {
            return refusal;
        }
    }

    private final Asker asker;
    private final UnaryOperator<String> inOrder;
    private final Set<Collation> partlyProven;
    private final long maxRows;
    private long rows;

    BoundedScans(Asker asker, Excerpt excerpt, boolean viewsAddUp, long maxRows) {
        this.asker = asker;
        inOrder = scan -> excerpt.inOrder(scan, viewsAddUp);
        this.maxRows = maxRows;
        partlyProven = excerpt.partlyProven();
    }

    @Override
    public Opened open(String query, List<@Nullable String> parameters) {
        try {
            return asker.scan(inOrder.apply(query), parameters);
        } catch (PgException e) {
            throw e.state() == SqlState.FEATURE_NOT_SUPPORTED && query.endsWith(")") ? new ConditionRefused(e) : e;
        }
    }

    @Override
    public void admit(ByteBuffer row) {
        if (++rows > maxRows) {
            throw new PgException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "a statement that needs the companion may read %d rows".formatted(maxRows))
                    .withHint(
                            "Compare columns with values, so that the mirror leaves rows out. EXPLAIN shows what it is asked for. Or raise the setting companion.rows.");
        } else if (checksCharacters()) {
            admitCells(row);
        }
    }

    boolean checksCharacters() {
        return !partlyProven.isEmpty();
    }

    /** Whether it does so for a collation that other statements need not use. */
    boolean checksBeyondDefault() {
        return partlyProven.stream()
                .anyMatch(it -> !it.equals(asker.schema().catalog().collations().get(Collations.DEFAULT)));
    }

    void admitCells(ByteBuffer row) {
        for (int cells = row.getShort(); cells > 0; cells--) {
            int length = Math.max(row.getInt(), 0);
            admit(new String(row.array(), row.arrayOffset() + row.position(), length, UTF_8));
            row.position(row.position() + length);
        }
    }

    void admit(String text) {
        partlyProven.forEach(collation -> collation.require(ASPECTS, text));
    }
}
