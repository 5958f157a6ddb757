package io.tidewater.postgres.schema;

import io.tidewater.table.access.Grants;
import io.tidewater.table.schema.SourceView;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The tables and views that have left the mirror without being dropped, so that each has its identity, and with it its
 * grants, if it returns. An oid alone may be another table's by then, as after a restore, so the name must match too.
 */
public final class Absentees {
    public record Absentee(long oid, String namespace, String name, int firstId) {}

    private final Map<Long, Absentee> byOid = new TreeMap<>();
    /** Those whose oid nothing else can have got, so that they are recognized under a new name too. */
    private final Set<Long> certain = new HashSet<>();

    Absentees(List<Absentee> stored) {
        stored.forEach(absentee -> byOid.put(absentee.oid(), absentee));
    }

    List<Absentee> stored() {
        return List.copyOf(byOid.values());
    }

    void add(MirroredTable table, boolean oidSuffices) {
        SourceTable source = table.source();
        add(new Absentee(source.oid(), source.namespace(), source.name(), Grants.firstId(table.schema())), oidSuffices);
    }

    void add(SourceView view, boolean oidSuffices) {
        add(new Absentee(view.oid(), view.heading().namespace(), view.heading().name(), view.id()), oidSuffices);
    }

    private void add(Absentee absentee, boolean oidSuffices) {
        byOid.put(absentee.oid(), absentee);
        if (oidSuffices) {
            certain.add(absentee.oid());
        }
    }

    Optional<Integer> firstIdOf(long oid, String namespace, String name) {
        return Optional.ofNullable(byOid.get(oid))
                .filter(it -> certain.contains(oid)
                        || (it.namespace().equals(namespace) && it.name().equals(name)))
                .map(Absentee::firstId);
    }

    /** The oid is in the mirror again, or was dropped. Returns whether it was absent. */
    boolean forget(long oid) {
        certain.remove(oid);
        return byOid.remove(oid) != null;
    }
}
