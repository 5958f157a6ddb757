package io.tidewater.pgsql.type;

import java.util.List;

/** What one of the source's own types is made of. Its binary form follows from those of its parts. */
public sealed interface Layout {
    record Composite(List<Field> fields) implements Layout {}

    record Range(Field bound) implements Layout {}

    record Multirange(Field bound) implements Layout {}

    record Domain(Field base) implements Layout {}
}
