package io.tidewater.postgres.schema;

import com.google.common.collect.Sets;
import io.tidewater.table.schema.SourceView;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** Which transaction last told of each relation, schema and enum. A description that could not see that one is stale. */
public final class Authorship {
    /** Only a transaction that was open during a change needs it. */
    private static final int CHANGES_KEPT = 2000;

    /** @param schema the oid of the relation's */
    public record Author(long writer, long schema) {}

    /** Both by oid. */
    public record Stored(Map<Long, Author> authors, Map<Long, SharedChange> changes) {
        public static final Stored NONE = new Stored(Map.of(), Map.of());
    }

    private TreePMap<Long, Author> authors;

    /** The relations that may be gone. */
    private Set<Long> unreviewed;

    private final Map<Long, SharedChange> changes;
    private final Runnable onNews;

    // Of the transaction in hand. Each of its descriptions is judged by what was committed before.
    private final Map<Long, Author> newAuthors = new HashMap<>();
    private final Map<Long, SharedChange> newChanges = new HashMap<>();

    /** @param onNews is told of what must be stored even if no description has changed */
    Authorship(Stored stored, Runnable onNews) {
        this.authors = TreePMap.from(stored.authors());
        this.unreviewed = new HashSet<>(authors.keySet());
        this.changes = new HashMap<>(stored.changes());
        this.onNews = onNews;
    }

    /** Forgets the relations that are gone, and the oldest changes. */
    Stored stored(LongPredicate isMirrored) {
        authors = authors.minusAll(Sets.filter(unreviewed, oid -> !isMirrored.test(oid)));
        unreviewed = new HashSet<>();
        changes.keySet()
                .retainAll(changes.values().stream()
                        .sorted(Comparator.comparingLong(SharedChange::writer).reversed())
                        .limit(CHANGES_KEPT)
                        .map(SharedChange::object)
                        .collect(Collectors.toSet()));
        return new Stored(authors, Map.copyOf(changes));
    }

    void review(long relation) {
        unreviewed.add(relation);
    }

    public void note(long relation, Origin origin) {
        newAuthors.put(relation, new Author(origin.writer(), origin.schema()));
    }

    /** For a change that comes without a description. */
    public void noteWriter(long relation, long writer) {
        newAuthors.putIfAbsent(relation, new Author(writer, schemaOf(relation)));
    }

    /** Completes it with what its writer could not see. */
    public void note(SharedChange logged) {
        SharedChange change = switch (logged) {
            case SharedChange.Labels labels
            when latest(labels.object()) instanceof SharedChange.Labels earlier -> labels.after(earlier);
            case SharedChange.EnumName name
            when latest(name.object()) instanceof SharedChange.EnumName earlier -> name.after(earlier);
            default -> logged;
        };
        if (change instanceof SharedChange.EnumName name
                && latest(name.schema()) instanceof SharedChange.Schema schema) {
            change = name.in(schema, name.writer());
        }
        newChanges.put(change.object(), change);
        if (change instanceof SharedChange.Schema schema) {
            for (long oid : Sets.union(changes.keySet(), newChanges.keySet()).immutableCopy()) {
                if (latest(oid) instanceof SharedChange.EnumName name && name.schema() == schema.object()) {
                    newChanges.put(oid, name.in(schema, schema.writer()));
                }
            }
        }
    }

    private @Nullable SharedChange latest(long oid) {
        return newChanges.getOrDefault(oid, changes.get(oid));
    }

    /** What the transaction in hand has made of enums so far, which may be more than it sees itself. */
    public List<SharedChange> ownChangesOfEnums() {
        return newChanges.values().stream().filter(SharedChange::isOfEnum).toList();
    }

    /** Returns the changes that the transaction in hand has made, by oid. */
    public Map<Long, SharedChange> commit() {
        if (newAuthors.isEmpty() && newChanges.isEmpty()) {
            return Map.of();
        }
        if (!newChanges.isEmpty()
                || newAuthors.entrySet().stream()
                        .anyMatch(it -> schemaOf(it.getKey()) != it.getValue().schema())) {
            onNews.run();
        }
        Map<Long, SharedChange> made = Map.copyOf(newChanges);
        authors = authors.plusAll(newAuthors);
        unreviewed.addAll(newAuthors.keySet());
        changes.putAll(made);
        newAuthors.clear();
        newChanges.clear();
        return made;
    }

    /** As of the last commit, or zero if no description has given it. */
    public long schemaOf(long relation) {
        return Optional.ofNullable(authors.get(relation)).map(Author::schema).orElse(0L);
    }

    /** The same for the transaction that last told of it. */
    public long writerOf(long relation) {
        return schemaOf(relation) == 0
                ? 0
                : Objects.requireNonNull(authors.get(relation)).writer();
    }

    /** Whether a description could not see the relation's last one. */
    public boolean isOvertaken(long relation, Origin origin) {
        Author last = authors.get(relation);
        return last != null && !origin.sees(last.writer());
    }

    /** The committed changes that a description could not see, unless its own transaction has superseded them. */
    public List<SharedChange> unseenBy(Origin origin) {
        return changes.values().stream()
                .filter(change -> !origin.sees(change.writer()) && !newChanges.containsKey(change.object()))
                .toList();
    }

    /** What a view's notice says, given the commits that it could not see. Those make capture print the view again. */
    Notice.View amend(Notice.View notice, Optional<SourceView> known) {
        Origin origin = notice.origin().orElse(null);
        SourceView.Heading heading = notice.heading().orElse(null);
        if (origin == null || heading == null) {
            return notice;
        }
        // The settings may leave out the view, or a table below it, under a name that the source did not hold against
        // them.
        boolean unjudged = false;
        for (SharedChange change : unseenBy(origin)) {
            if (change instanceof SharedChange.Schema schema) {
                unjudged |=
                        notice.definition().filter(it -> !it.inputs().isEmpty()).isPresent();
                if (schema.object() == origin.schema()) {
                    heading = heading.in(schema.name());
                    unjudged |= known.isPresent() || !notice.keepsDefinition();
                }
            }
        }
        boolean overtaken = known.isPresent() && isOvertaken(notice.oid(), origin);
        // Whoever moves or renames a view locks it, so a writer without that lock knows no better where it is.
        boolean yields = overtaken && !origin.exclusive();
        newAuthors.put(notice.oid(), new Author(origin.writer(), yields ? schemaOf(notice.oid()) : origin.schema()));
        return new Notice.View(
                notice.oid(),
                Optional.of(overtaken ? heading.restrictedAs(known.orElseThrow().heading()) : heading),
                unjudged ? Optional.empty() : notice.definition(),
                !unjudged && notice.keepsDefinition(),
                yields);
    }

    /** Another history uses the same ids for other transactions. */
    void clear() {
        authors = TreePMap.empty();
        changes.clear();
    }
}
