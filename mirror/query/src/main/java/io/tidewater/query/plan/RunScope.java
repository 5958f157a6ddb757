package io.tidewater.query.plan;

import io.tidewater.dialect.Relation;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.query.session.SessionReads;
import io.tidewater.query.system.SystemRows;
import io.tidewater.query.system.WantedRows;
import io.tidewater.scan.snapshot.Snapshot;
import org.jspecify.annotations.Nullable;

/** What the routes need of the session that a query runs for, which may be on another node. */
public interface RunScope {
    /** {@code live} or {@code applied}, by whichever name the client knows it. */
    String database();

    Snapshot snapshot();

    /** Null if it has needed none so far. */
    @Nullable
    Snapshot snapshotIfRead();

    /** Whether its user owns the cluster. */
    boolean isOwner();

    /** See {@link SessionReads#moveOn}. */
    void moveOn();

    /** Of another node's session, only the mirror's own settings have its values. */
    SessionSettings settings();

    /** The node's limit, whatever the session's. */
    long maxJavaRows();

    /** At least the wanted rows. */
    SystemRows rowsOf(Relation.Table table, WantedRows wanted);

    /** For a table that stands for rows which the statement has computed itself. */
    void supply(Relation.Table table, SystemRows rows);
}
