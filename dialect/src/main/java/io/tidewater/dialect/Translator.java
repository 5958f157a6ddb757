package io.tidewater.dialect;

import io.tidewater.pgwire.PgException;
import java.time.ZoneId;
import java.util.List;

/** Translates one PostgreSQL query into a DuckDB query with the same answer, or says why it cannot. */
public final class Translator {
    private Translator() {}

    /**
     * @param parameterOids the types that the client declared; a missing one or 0 is inferred
     * @throws PgException with PostgreSQL's SQLSTATE, or 0A000 for what is not known to give PostgreSQL's answer
     */
    public static Translation translate(String sql, List<Integer> parameterOids, ZoneId zone, Catalog catalog) {
        if (!sql.isEmpty()) {
            throw PgException.unsupported("SELECT");
        }
        return new Translation(sql, List.of(), List.of(), List.of(), false, _ -> new Binding(List.of(), List.of()));
    }
}
