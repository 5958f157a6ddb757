package io.tidewater.dialect.function;

import io.tidewater.pgsql.PgException;
import java.util.List;

/**
 * PostgreSQL's overloads of the table's functions that are not implemented. Without them, a call would be said not to
 * exist, or its literals would be read for another overload.
 */
final class MissingForms {
    private MissingForms() {}

    static void define(FunctionTable table) {
        for (String signature : List.of(
                "~~ !~~ like notlike like_escape btrim ltrim rtrim(bytea, bytea)",
                "overlay(bytea, bytea, int4)",
                "overlay(bytea, bytea, int4, int4)",
                "gcd lcm(numeric, numeric)",
                "regexp_replace(text, text, text, int4)")) {
            table.scalar(signature).by(_ -> {
                throw PgException.unsupported("the form " + signature);
            });
        }
        table.aggregate("string_agg(bytea, bytea)").by(_ -> {
            throw PgException.unsupported("string_agg of bytea");
        });
    }
}
