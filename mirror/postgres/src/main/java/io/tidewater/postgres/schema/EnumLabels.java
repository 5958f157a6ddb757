package io.tidewater.postgres.schema;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The labels that a table's enum columns have had. A transaction that was open during a rename is decoded with the old
 * label, however much later it commits.
 *
 * @param former by the number of a column and an old label, the oid of that label
 */
public record EnumLabels(Map<Integer, Map<String, Long>> former) {
    static final EnumLabels NONE = new EnumLabels(Map.of());

    /** By the oid of each label or composite type of a column that prints differently now, how it printed before. */
    public static Map<Long, String> respelled(SourceColumn column, SourceTable before, SourceTable now) {
        Map<Long, String> changed = new HashMap<>();
        for (long oid : column.spelledBy()) {
            String old = before.spellings().get(oid);
            if (old != null && !old.equals(now.spellings().get(oid))) {
                changed.put(oid, old);
            }
        }
        return changed;
    }

    /** By its old name, the new name of each label that has changed in a column of an enum or of an array of one. */
    static Map<String, String> renames(SourceColumn column, SourceTable before, SourceTable now) {
        Map<String, String> renames = new HashMap<>();
        if (column.textType().sourceName().startsWith("enum(")) {
            respelled(column, before, now)
                    .forEach((oid, old) -> renames.put(old, now.spellings().getOrDefault(oid, old)));
        }
        return renames;
    }

    /** Whether a label or composite type prints differently, in a description by a version that does not say in which columns. */
    static boolean isRespelledAnywhere(SourceTable before, SourceTable now) {
        return now.columns().stream().allMatch(column -> column.spelledBy().isEmpty())
                && !Maps.difference(before.spellings(), now.spellings())
                        .entriesDiffering()
                        .isEmpty();
    }

    /** The columns whose stored values print differently now, or in which an old label has come back. */
    public Set<SourceColumn> affected(SourceTable before, SourceTable now) {
        return now.columns().stream()
                .filter(column -> !respelled(column, before, now).isEmpty() || isAmbiguous(column, now))
                .collect(Collectors.toSet());
    }

    /** Whether a label in the log may be either an old or a present one. */
    public boolean isAmbiguous(SourceColumn column, SourceTable now) {
        Map<String, Long> old = former.getOrDefault(column.number(), Map.of());
        return column.spelledBy().stream().map(now.spellings()::get).anyMatch(old::containsKey);
    }

    /** What each old label of the column is called now. */
    public Map<String, String> successors(SourceColumn column, SourceTable now) {
        Map<String, String> successors = new HashMap<>();
        former.getOrDefault(column.number(), Map.of()).forEach((label, oid) -> {
            if (column.spelledBy().contains(oid)) {
                successors.put(label, now.spellings().get(oid));
            }
        });
        return successors;
    }

    EnumLabels after(SourceTable before, SourceTable now) {
        Map<Integer, Map<String, Long>> all = new HashMap<>();
        for (SourceColumn column : now.columns()) {
            Map<String, Long> labels = new HashMap<>(former.getOrDefault(column.number(), Map.of()));
            respelled(column, before, now).forEach((oid, label) -> labels.put(label, oid));
            if (column.isEnum() && !labels.isEmpty()) {
                all.put(column.number(), labels);
            }
        }
        return new EnumLabels(all);
    }

    /** For columns that are read again, which happens only once older transactions have ended. */
    EnumLabels without(Set<Integer> columnNumbers) {
        Map<Integer, Map<String, Long>> rest = new HashMap<>(former);
        rest.keySet().removeAll(columnNumbers);
        return new EnumLabels(rest);
    }
}
