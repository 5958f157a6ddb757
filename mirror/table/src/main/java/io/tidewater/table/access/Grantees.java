package io.tidewater.table.access;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.ImmutableSortedSet;
import java.util.Set;

/** The oids of the source's roles that a privilege or a policy names. */
public record Grantees(@JsonValue Set<Long> oids) {
    public static final long PUBLIC = 0;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Grantees {
        oids = ImmutableSortedSet.copyOf(oids);
    }

    public static Grantees of(Long... oids) {
        return new Grantees(Set.of(oids));
    }
}
