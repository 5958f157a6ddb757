package io.tidewater.postgres.connection;

/**
 * In some EUC encodings a character has two codes, which differ at the source and would be equal in UTF-8. The one that UTF-8 does
 * not convert back to counts as text that cannot be converted.
 */
public final class Twins {
    private Twins() {}

    public static boolean canOccur(SourceConnection link) {
        return link.test("SELECT getdatabaseencoding() IN ('EUC_JP', 'EUC_JIS_2004', 'EUC_TW')");
    }

    /** SQL that gives a value, or fails as for an invalid byte if its text holds such a code. */
    public static String refusing(String value) {
        return """
                CASE WHEN pg_catalog.convert_from(pg_catalog.convert_to((%1$s)::pg_catalog.text, 'UTF8'), 'UTF8') COLLATE pg_catalog."C" OPERATOR(pg_catalog.=) (%1$s)::pg_catalog.text THEN %1$s \
                WHEN pg_catalog.convert_from(pg_catalog.byteacat(pg_catalog.decode('ff', 'hex'), pg_catalog.textsend((%1$s)::pg_catalog.text)), 'UTF8') IS NULL THEN %1$s END""".formatted(value);
    }
}
