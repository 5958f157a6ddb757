package io.tidewater.query.system;

import io.tidewater.dialect.value.SourceEncoding;
import io.tidewater.pgsql.lexer.NameRules;
import io.tidewater.table.schema.SourceServer;

/** How the source reads identifiers. */
public final class SourceIdentifiers {
    private SourceIdentifiers() {}

    public static NameRules rulesOf(SourceServer server) {
        return SourceEncoding.named(server.encoding()).nameRules(server.ctype());
    }
}
