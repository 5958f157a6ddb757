package io.tidewater.postgres.schema;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Changing an enum or a composite type and giving a column that type take no common lock, so each transaction can miss
 * the other's work. This finds the tables that are left with an old spelling at the later commit. A resume forgets the
 * changes, but it has every table described.
 */
final class Respellings {
    /** By oid. */
    private final Map<Long, String> spellings = new HashMap<>();

    // Of the transaction in hand.
    private final Set<Long> described = new HashSet<>();
    private boolean respells;

    void respelled(Map<Long, String> now) {
        spellings.putAll(now);
        respells |= !now.isEmpty();
    }

    void described(long table) {
        described.add(table);
    }

    /** Called once at the end of each transaction. */
    List<MirroredTable> staleTables(MirrorCatalog catalog) {
        if (!respells && described.isEmpty()) {
            return List.of();
        }
        Stream<MirroredTable> suspects = respells
                ? catalog.withSpellings().stream()
                : described.stream()
                        .flatMap(oid ->
                                catalog.find(oid).filter(table -> table.source().oid() == oid).stream());
        List<MirroredTable> stale = suspects.filter(table -> table.source().isRespelledBy(spellings))
                .toList();
        described.clear();
        respells = false;
        return stale;
    }
}
