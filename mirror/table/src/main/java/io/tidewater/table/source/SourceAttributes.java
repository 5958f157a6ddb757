package io.tidewater.table.source;

import com.google.common.collect.Maps;
import io.tidewater.base.Position;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SkippedPositions;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The database's attributes that tell several sources apart. A further source's attributes lie among the first's, under the
 * names that {@link Renaming} gives them, and each has an empty twin that says whose it is.
 */
public final class SourceAttributes {
    /** Capture writes it, whatever the source. */
    public static final String TOPIC = "sources";

    /** Among a further source's facts, its database's search path. */
    public static final String PATH = "search_path";

    private static final String NUMBERED_AFTER = TOPIC + ".numbered_after";
    private static final String SKIPS = TOPIC + ".skip";
    private static final String TWINS = "from";
    private static final String FACTS = "source";
    private static final String ALL = ".*";

    /** The mirror's positions rise by this when it begins to number commits, so that none can be taken for the first source's own. */
    public static final long NUMBERING_GAP = 1L << 50;

    private SourceAttributes() {}

    /** The last position that was the first source's own, if the mirror has ever had another source. */
    public static Optional<Long> numberedAfter(Attributes database) {
        return database.get(NUMBERED_AFTER).map(Long::valueOf);
    }

    public static AttributeChange numberingAfter(Position last) {
        return AttributeChange.setting(NUMBERED_AFTER, Long.toString(last.value()));
    }

    /** Of the mirror's numbers. */
    public static AttributeChange skipping(SkippedPositions.Skip skip) {
        return AttributeChange.setting(SKIPS + "." + skip.after(), skip.toString());
    }

    public static Collection<String> skips(Attributes database) {
        return database.topic(SKIPS).values().values();
    }

    /** The name of an attribute that concerns one source alone. */
    public static String fact(int source, String name) {
        return source == 0 ? name : FACTS + "." + source + "." + name;
    }

    /** One source's positions, description, supersession and collations, under the names that the first source has for them. */
    public static Attributes factsOf(Attributes database, int source) {
        return source == 0 ? database : database.topic(FACTS + "." + source);
    }

    /** The further sources that have described themselves. */
    public static List<SourceScope> further(Attributes database) {
        return SourceAccess.furtherSources(database.topic(SourceAccess.TOPIC + "." + SourceAccess.SOURCES));
    }

    static String twin(int source, String name) {
        return TWINS + "." + source + "." + name;
    }

    /** Removes all attributes of a further source, and then sets these. */
    public static AttributeChange replacingAllOf(int source, Attributes now) {
        return new AttributeChange(now, Optional.of(List.of(TWINS + "." + source + ALL)));
    }

    /** The names for which one in a change's list of removals stands. */
    public static Stream<String> meantBy(String removed, Attributes database) {
        if (!removed.startsWith(TWINS + ".") || !removed.matches(TWINS + "\\.\\d+\\.\\*")) {
            return Stream.of(removed);
        }
        String twins = removed.substring(0, removed.length() - ALL.length());
        return database.topic(twins).values().keySet().stream().flatMap(name -> Stream.of(name, twins + "." + name));
    }

    /** All that is not the first source's to replace. */
    public static Map<String, String> ofOthers(Attributes database) {
        Map<String, String> others = new HashMap<>();
        database.topic(TOPIC).values().forEach((name, value) -> others.put(TOPIC + "." + name, value));
        for (String twin : database.topic(TWINS).values().keySet()) {
            String name = twin.substring(twin.indexOf('.') + 1);
            others.put(TWINS + "." + twin, "");
            database.get(name).ifPresent(value -> others.put(name, value));
        }
        return others;
    }

    /** The further sources' attributes that a change of the first would hit, because it has a schema under one of their names. */
    public static Map<String, String> ofOthersAmong(AttributeChange change, Attributes database) {
        Map<String, String> hit = new HashMap<>();
        for (SourceScope source : further(database)) {
            Set<String> named = new HashSet<>(change.set().values().keySet());
            change.removed().ifPresent(named::addAll);
            for (String name : named) {
                String twin = twin(source.number(), name);
                if (!named.contains(twin) && database.get(twin).isPresent()) {
                    database.get(name).ifPresent(value -> hit.put(name, value));
                }
            }
        }
        return hit;
    }

    /** These attributes, and those of a database that are not the first source's. */
    public static Attributes withOthers(Attributes first, Attributes database) {
        Map<String, String> all = ofOthers(database);
        if (all.isEmpty()) {
            return first;
        }
        first.values().forEach(all::putIfAbsent);
        return Attributes.of(all);
    }

    /** As far as the mirror can give them back, the attributes that a source has published. */
    public static Attributes asPublishedBy(int source, Attributes database) {
        if (source != 0) {
            return factsOf(database, source);
        }
        Map<String, String> others = ofOthers(database);
        return others.isEmpty()
                ? database
                : Attributes.of(Maps.filterKeys(database.values(), name -> !others.containsKey(name)));
    }
}
