package io.tidewater.pgsql.lexer;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import java.util.Set;
import java.util.regex.Pattern;

/** Writes names and text so that SQL reads them back unchanged. */
public final class Quoting {
    /** PostgreSQL's reserved words, which cannot be a table, column or bare alias without quotes. */
    private static final ImmutableSet<String> RESERVED = ImmutableSet.copyOf(Splitter.on(' ')
            .split("all analyse analyze and any array as asc asymmetric authorization binary both case cast check"
                    + " collate collation column concurrently constraint create cross current_catalog current_date"
                    + " current_role current_schema current_time current_timestamp current_user default deferrable"
                    + " desc distinct do else end except false fetch for foreign freeze from full grant group having"
                    + " ilike in initially inner intersect into is isnull join lateral leading left like limit"
                    + " localtime localtimestamp natural not notnull null offset on only or order outer overlaps"
                    + " placing primary references returning right select session_user similar some symmetric table"
                    + " tablesample then to trailing true union unique user using variadic verbose when where window"
                    + " with"));

    private static final Pattern PLAIN = Pattern.compile("[a-z_][a-z0-9_]*");

    private Quoting() {}

    public static boolean isReserved(String lowerCaseWord) {
        return RESERVED.contains(lowerCaseWord);
    }

    /** Whether every PostgreSQL table has a hidden column of this name. */
    public static boolean isSystemColumn(String name) {
        return Set.of("tableoid", "ctid", "xmin", "xmax", "cmin", "cmax").contains(name);
    }

    /** Always in double quotes. */
    public static String identifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    /** In double quotes only where it must be. */
    public static String identifierIfNeeded(String name) {
        return PLAIN.matcher(name).matches() && !isReserved(name) ? name : identifier(name);
    }

    /** A standard string literal, in which backslashes mean nothing. */
    public static String literal(String text) {
        return '\'' + text.replace("'", "''") + '\'';
    }
}
