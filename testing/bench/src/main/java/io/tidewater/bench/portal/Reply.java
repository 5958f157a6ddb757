package io.tidewater.bench.portal;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** What a server made of a {@link Request}. */
public sealed interface Reply {
    /** @param code an SQLSTATE, or {@link #TIMEOUT} */
    record Failure(String code, String message) implements Reply {
        public static final String TIMEOUT = "timeout";
    }

    /**
     * @param rows none unless they were asked for
     * @param position only a mirror tells it
     */
    record Rows(List<Row> rows, OptionalLong position) implements Reply {
        /** How they differ from the right ones, in any order. */
        public Optional<String> differenceFrom(Rows right) {
            List<Row> missing =
                    new ArrayList<>(right.rows.stream().sorted(Row.ORDER).toList());
            List<Row> extra = new ArrayList<>();
            for (Row row : rows.stream().sorted(Row.ORDER).toList()) {
                missing.stream()
                        .filter(row::matches)
                        .findFirst()
                        .ifPresentOrElse(missing::remove, () -> extra.add(row));
            }
            return missing.isEmpty() && extra.isEmpty()
                    ? Optional.empty()
                    : Optional.of("of %d rows, %d are missing %s and %d are extra %s"
                            .formatted(
                                    right.rows.size(),
                                    missing.size(),
                                    missing.stream().limit(1).toList(),
                                    extra.size(),
                                    extra.stream().limit(1).toList()));
        }
    }
}
