package io.tidewater.companion.schema;

import static io.tidewater.pgsql.lexer.Quoting.literal;

import io.tidewater.dialect.collation.CollationAttributes;
import io.tidewater.dialect.collation.Collations;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Equipment;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceServer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What a database of the companion must share with the source's from its creation.
 *
 * @param options for {@code CREATE DATABASE}
 * @param extensions by their names
 */
public record Blueprint(int version, String options, Map<String, Extension> extensions) {
    public record Extension(String schema, Optional<String> version) {}

    /** PostgreSQL's own extensions that only compute. Each comes after those that it requires. */
    private static final List<String> HARMLESS = List.of(
            "btree_gist",
            "citext",
            "cube",
            "dict_int",
            "earthdistance",
            "fuzzystrmatch",
            "hstore",
            "intarray",
            "isn",
            "ltree",
            "pg_trgm",
            "pgcrypto",
            "seg",
            "tablefunc",
            "unaccent",
            "uuid-ossp");

    public static Blueprint of(Attributes database) {
        SourceServer server = SourceServer.of(database);
        String rules = CollationAttributes.of(database)
                .described(Collations.DEFAULT)
                .map(own -> own.recipe().rules())
                .orElse("");
        String provider = switch (server.provider()) {
            case "i" ->
                "icu ICU_LOCALE " + literal(server.locale()) + (rules.isEmpty() ? "" : " ICU_RULES " + literal(rules));
            case "b" -> "builtin BUILTIN_LOCALE " + literal(server.locale());
            default -> "libc";
        };
        Equipment equipment = Equipment.of(database);
        Map<String, Extension> extensions = new TreeMap<>(Comparator.comparingInt(HARMLESS::indexOf));
        for (SourceFunction function : SourceFunction.all(database)) {
            function.extension()
                    .filter(HARMLESS::contains)
                    .ifPresent(
                            name -> extensions.put(name, new Extension(function.namespace(), equipment.version(name))));
        }
        return new Blueprint(
                server.version(),
                "ENCODING %s LC_COLLATE %s LC_CTYPE %s LOCALE_PROVIDER %s"
                        .formatted(
                                literal(server.encoding()),
                                literal(server.collate()),
                                literal(server.ctype()),
                                provider),
                extensions);
    }
}
