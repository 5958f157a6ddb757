package io.tidewater.postgres.facts;

import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.table.schema.Attributes;

/** One topic of the database's attributes. */
public interface Fact {
    String topic();

    /** Called about once a second, so it must be cheap while nothing changes. */
    Attributes read(SourceConnection link);
}
