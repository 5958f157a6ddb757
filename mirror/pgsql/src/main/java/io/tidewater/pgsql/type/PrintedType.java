package io.tidewater.pgsql.type;

import com.google.common.base.Ascii;
import java.util.Optional;

/** PostgreSQL's own types beyond {@link PgType}. Their values are held as the text that PostgreSQL printed. */
public enum PrintedType implements TypeIdentity {
    ANYARRAY(2277, 0),
    ANYELEMENT(2283, 0),
    ANYENUM(3500, 0),
    BIT(1560, 1561),
    BOX(603, 1020),
    CID(29, 1012),
    CIDR(650, 651),
    CIRCLE(718, 719),
    DATEMULTIRANGE(4535, 6155),
    DATERANGE(3912, 3913),
    INET(869, 1041),
    INT2VECTOR(22, 1006),
    INT4MULTIRANGE(4451, 6150),
    INT4RANGE(3904, 3905),
    INT8MULTIRANGE(4536, 6157),
    INT8RANGE(3926, 3927),
    JSONPATH(4072, 4073),
    LINE(628, 629),
    LSEG(601, 1018),
    MACADDR(829, 1040),
    MACADDR8(774, 775),
    MONEY(790, 791),
    NUMMULTIRANGE(4532, 6151),
    NUMRANGE(3906, 3907),
    OIDVECTOR(30, 1013),
    PATH(602, 1019),
    PG_LSN(3220, 3221),
    PG_SNAPSHOT(5038, 5039),
    POINT(600, 1017),
    POLYGON(604, 1027),
    RECORD(2249, 2287),
    REGCLASS(2205, 2210),
    REGCOLLATION(4191, 4192),
    REGCONFIG(3734, 3735),
    REGDICTIONARY(3769, 3770),
    REGNAMESPACE(4089, 4090),
    REGOPER(2203, 2208),
    REGOPERATOR(2204, 2209),
    REGPROC(24, 1008),
    REGPROCEDURE(2202, 2207),
    REGROLE(4096, 4097),
    REGTYPE(2206, 2211),
    TID(27, 1010),
    TIMETZ(1266, 1270),
    TSMULTIRANGE(4533, 6152),
    TSQUERY(3615, 3645),
    TSRANGE(3908, 3909),
    TSTZMULTIRANGE(4534, 6153),
    TSTZRANGE(3910, 3911),
    TSVECTOR(3614, 3643),
    TXID_SNAPSHOT(2970, 2949),
    VARBIT(1562, 1563),
    XID(28, 1011),
    XID8(5069, 271),
    XML(142, 143);

    private final int oid;
    private final int arrayOid;

    PrintedType(int oid, int arrayOid) {
        this.oid = oid;
        this.arrayOid = arrayOid;
    }

    @Override
    public int oid() {
        return oid;
    }

    @Override
    public int arrayOid() {
        return arrayOid;
    }

    @Override
    public String typeName() {
        return Ascii.toLowerCase(name());
    }

    @Override
    public String sqlName() {
        return switch (this) {
            case TIMETZ -> "time with time zone";
            case VARBIT -> "bit varying";
            default -> typeName();
        };
    }

    @Override
    public int size() {
        return switch (this) {
            case ANYELEMENT, ANYENUM, CID, XID -> 4;
            case MACADDR, TID -> 6;
            case MACADDR8, MONEY, PG_LSN, XID8 -> 8;
            case TIMETZ -> 12;
            case POINT -> 16;
            case CIRCLE, LINE -> 24;
            case BOX, LSEG -> 32;
            default -> name().startsWith("REG") ? 4 : -1;
        };
    }

    /** The type of a multirange's ranges; empty for any other type. */
    public Optional<PrintedType> ranges() {
        return Optional.of(name())
                .filter(name -> name.endsWith("MULTIRANGE"))
                .map(name -> valueOf(name.replace("MULTI", "")));
    }

    /** The type of a range's bounds; empty for any other type. */
    public Optional<PgType> bounds() {
        return Optional.ofNullable(
                switch (this) {
                    case INT4RANGE -> PgType.INT4;
                    case INT8RANGE -> PgType.INT8;
                    case NUMRANGE -> PgType.NUMERIC;
                    case DATERANGE -> PgType.DATE;
                    case TSRANGE -> PgType.TIMESTAMP;
                    case TSTZRANGE -> PgType.TIMESTAMPTZ;
                    default -> null;
                });
    }
}
