package io.tidewater.table.access;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.ImmutableSortedSet;
import io.tidewater.table.source.SourceScope;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The oids of the source's roles that a privilege or a policy names. */
public record Grantees(@JsonValue Set<Long> oids) {
    public static final long PUBLIC = 0;
    private static final long NOBODY = 1;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Grantees {
        oids = ImmutableSortedSet.copyOf(oids);
    }

    public static Grantees of(Long... oids) {
        return new Grantees(Set.of(oids));
    }

    /** The same roles of a further source. They include an oid that no role has, which tells the source even if there are none. */
    public Grantees in(int source) {
        return new Grantees(Stream.concat(oids.stream(), Stream.of(NOBODY))
                .map(oid -> oid == PUBLIC ? oid : SourceScope.oid(source, oid))
                .collect(Collectors.toSet()));
    }

    /** The number of the source whose roles they are. */
    public int source() {
        return SourceScope.ofOid(oids.stream().reduce(PUBLIC, Math::max));
    }
}
