package io.tidewater.pgsql.settings;

import io.tidewater.pgsql.codec.IntervalStyle;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.UserType;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** @param restyled the types whose text, under a session's settings, the codecs would not read back as the same value */
public record PrintStyles(Set<PgType> restyled) {
    public static PrintStyles of(SessionSettings settings) {
        Set<PgType> restyled = EnumSet.noneOf(PgType.class);
        if (!Convention.DATE_STYLE.follows(settings.get(Convention.DATE_STYLE.setting()))) {
            restyled.addAll(List.of(PgType.DATE, PgType.TIMESTAMP, PgType.TIMESTAMPTZ));
        }
        if (!Convention.FLOAT_DIGITS.follows(settings.get(Convention.FLOAT_DIGITS.setting()))) {
            restyled.addAll(List.of(PgType.FLOAT4, PgType.FLOAT8));
        }
        if (settings.state().inputStyle().intervals() == IntervalStyle.SQL_STANDARD) {
            restyled.add(PgType.INTERVAL);
        }
        return new PrintStyles(restyled);
    }

    public boolean printAsUsual(Field field) {
        PgType type = field.type().base();
        return field.printed() != null
                ? restyled.isEmpty() || (field.printed().type() instanceof UserType own && own.isEnum())
                : !restyled.contains(type.isArray() ? type.element() : type);
    }
}
