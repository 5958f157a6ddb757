package io.tidewater.pgsql.lexer;

import java.util.Optional;
import java.util.function.Function;

/**
 * What the meaning of a statement's literals and names depends on.
 *
 * @param version PostgreSQL's major one
 * @param decoder gives the text for bytes beyond ASCII that escapes spell, or throws; empty if they are in UTF-8
 */
public record LiteralRules(int version, Optional<Function<byte[], String>> decoder, NameRules names) {
    public static final LiteralRules USUAL = new LiteralRules(15, Optional.empty(), NameRules.UTF8);
}
