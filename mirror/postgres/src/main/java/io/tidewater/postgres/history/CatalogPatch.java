package io.tidewater.postgres.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tidewater.base.Json;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * How a catalog differs from an earlier one that the store has whole.
 *
 * @param base the key of that one
 * @param tables those that are new or have changed
 * @param dropped the ids of those that are gone
 * @param rest a JSON merge patch (RFC 7386) of all else
 */
record CatalogPatch(String base, List<MirroredTable> tables, Set<Integer> dropped, JsonNode rest) {
    static CatalogPatch between(String base, MirrorCatalog.Stored before, MirrorCatalog.Stored after) {
        return new CatalogPatch(
                base,
                after.tables().stream()
                        .filter(Predicate.not(instancesOf(before)::contains))
                        .toList(),
                Set.copyOf(Sets.difference(byId(before).keySet(), byId(after).keySet())),
                difference(withoutTables(before.apartFrom(after)), withoutTables(after.apartFrom(before))));
    }

    /** Its tables, by identity. One that has not changed is the same object in the next catalog. */
    private static Set<MirroredTable> instancesOf(MirrorCatalog.Stored catalog) {
        Set<MirroredTable> tables = Sets.newIdentityHashSet();
        tables.addAll(catalog.tables());
        return tables;
    }

    MirrorCatalog.Stored appliedTo(MirrorCatalog.Stored before) {
        Map<Integer, MirroredTable> all = new LinkedHashMap<>(byId(before));
        all.keySet().removeAll(dropped);
        tables.forEach(table -> all.put(table.id(), table));
        return Json.MAPPER
                .convertValue(merged(withoutTables(before), rest), MirrorCatalog.Stored.class)
                .withTables(List.copyOf(all.values()));
    }

    private static Map<Integer, MirroredTable> byId(MirrorCatalog.Stored catalog) {
        return Maps.uniqueIndex(catalog.tables(), MirroredTable::id);
    }

    private static JsonNode withoutTables(MirrorCatalog.Stored catalog) {
        return Json.MAPPER.valueToTree(catalog.withTables(List.of()));
    }

    private static JsonNode difference(JsonNode before, JsonNode after) {
        if (!before.isObject() || !after.isObject()) {
            return after;
        }
        ObjectNode patch = Json.MAPPER.createObjectNode();
        before.properties().stream().filter(it -> !after.has(it.getKey())).forEach(it -> patch.putNull(it.getKey()));
        after.properties().stream()
                .filter(it -> !it.getValue().equals(before.get(it.getKey())))
                .forEach(it -> patch.set(it.getKey(), difference(before.path(it.getKey()), it.getValue())));
        return patch;
    }

    private static JsonNode merged(JsonNode before, JsonNode patch) {
        if (!(before instanceof ObjectNode object) || !patch.isObject()) {
            return patch;
        }
        for (Map.Entry<String, JsonNode> change : patch.properties()) {
            if (change.getValue().isNull()) {
                object.remove(change.getKey());
            } else {
                object.set(change.getKey(), merged(object.path(change.getKey()), change.getValue()));
            }
        }
        return object;
    }
}
