package io.tidewater.query.view;

import io.tidewater.dialect.Relation.Name;
import io.tidewater.pgsql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads the names of relations, and remembers the databases that they begin with. */
public final class NameReader {
    private final TokenCursor tokens;
    private final Set<String> databases = new HashSet<>();

    public NameReader(TokenCursor tokens) {
        this.tokens = tokens;
    }

    public Set<String> databases() {
        return databases;
    }

    /** Its schema is empty where the search path is to supply it. */
    public Name next() {
        return name(parts());
    }

    List<String> parts() {
        List<String> parts = new ArrayList<>(List.of(tokens.expectName()));
        while (tokens.acceptSymbol(".")) {
            parts.add(tokens.expectIdentifier());
        }
        return parts;
    }

    Name name(List<String> parts) {
        if (parts.isEmpty() || parts.size() > 3) {
            throw tokens.syntaxError();
        } else if (parts.size() == 3) {
            databases.add(parts.getFirst());
        }
        return new Name(parts.size() == 1 ? "" : parts.get(parts.size() - 2), parts.getLast());
    }
}
