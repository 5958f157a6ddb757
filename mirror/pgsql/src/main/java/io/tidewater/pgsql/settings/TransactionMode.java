package io.tidewater.pgsql.settings;

import com.google.common.base.Ascii;
import java.util.Arrays;
import java.util.Locale;

/** The characteristics of one transaction. */
public record TransactionMode(Isolation isolation, boolean readOnly) {
    public enum Isolation {
        READ_UNCOMMITTED,
        READ_COMMITTED,
        REPEATABLE_READ,
        SERIALIZABLE;

        /** Whether all statements of a transaction see one snapshot. */
        public boolean keepsSnapshot() {
            return this == REPEATABLE_READ || this == SERIALIZABLE;
        }

        /** As SHOW prints it. */
        public String sqlName() {
            return name().toLowerCase(Locale.ROOT).replace('_', ' ');
        }

        /** @throws IllegalArgumentException unless it is the {@link #sqlName} of one */
        public static Isolation parse(String text) {
            return Arrays.stream(values())
                    .filter(level -> Ascii.equalsIgnoreCase(level.sqlName(), text))
                    .findFirst()
                    .orElseThrow(IllegalArgumentException::new);
        }
    }
}
