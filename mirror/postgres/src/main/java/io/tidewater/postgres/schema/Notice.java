package io.tidewater.postgres.schema;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidewater.pgsql.codec.TimeZones;
import io.tidewater.pgsql.codec.ZoneDatabase;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceRoutine;
import io.tidewater.table.schema.SourceView;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A message that an event trigger or capture wrote to the log, where it stands in commit order. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Notice.Described.class, name = "described"),
    @JsonSubTypes.Type(value = Notice.Rewritten.class, name = "rewritten"),
    @JsonSubTypes.Type(value = Notice.Recomputed.class, name = "recomputed"),
    @JsonSubTypes.Type(value = Notice.Rewriting.class, name = "rewriting"),
    @JsonSubTypes.Type(value = Notice.Restamped.class, name = "restamped"),
    @JsonSubTypes.Type(value = Notice.Doubted.class, name = "doubted"),
    @JsonSubTypes.Type(value = Notice.Renamed.class, name = "renamed"),
    @JsonSubTypes.Type(value = Notice.Dropped.class, name = "dropped"),
    @JsonSubTypes.Type(value = Notice.Access.class, name = "access"),
    @JsonSubTypes.Type(value = Notice.Learned.class, name = "learned"),
    @JsonSubTypes.Type(value = Notice.View.class, name = "view"),
    @JsonSubTypes.Type(value = Notice.Functions.class, name = "functions"),
    @JsonSubTypes.Type(value = Notice.Hiding.class, name = "hiding"),
    @JsonSubTypes.Type(value = Notice.Routines.class, name = "routines"),
    @JsonSubTypes.Type(value = Notice.Domains.class, name = "domains"),
    @JsonSubTypes.Type(value = Notice.Listed.class, name = "listed"),
    @JsonSubTypes.Type(value = Notice.Tick.class, name = "tick")
})
public sealed interface Notice {
    /**
     * @param table empty if the relation is not a mirrored table
     * @param defaults by column name, what rows that are older than the column show
     * @param emptyLeaves those known to hold no rows here
     * @param locked for a partitioned table, the relations that no other transaction can attach or detach meanwhile
     * @param files see {@link LeafFiles}; none up to version 0.3.0
     * @param origin absent up to version 0.3.0
     * @param zones by column name, the time zone by which the DDL has cast it, where that is known
     * @param unlogged whether it is left out for that, and for no exclusion
     */
    @JsonIgnoreProperties({"rewritten_earlier", "rebuilt"})
    record Described(
            long oid,
            Optional<SourceTable> table,
            Map<String, String> defaults,
            Set<Long> emptyLeaves,
            Set<Long> locked,
            Map<Long, Long> files,
            Optional<Origin> origin,
            Map<String, String> zones,
            boolean unlogged)
            implements Notice {
        public Described {
            zones = Objects.requireNonNullElse(zones, Map.of());
            locked = Objects.requireNonNullElse(locked, Set.of());
            files = Objects.requireNonNullElse(files, Map.of());
        }

        /** One that capture has worked out. */
        public Described(
                long oid,
                Optional<SourceTable> table,
                Map<String, String> defaults,
                Set<Long> emptyLeaves,
                Set<Long> locked,
                Map<Long, Long> files) {
            this(oid, table, defaults, emptyLeaves, locked, files, Optional.empty(), Map.of(), false);
        }

        @Nullable
        ZoneId zoneOf(String column, ZoneDatabase known) {
            return Optional.ofNullable(zones.get(column))
                    .flatMap(name -> TimeZones.ofSetting(name, known))
                    .map(ZoneDatabase::selfContained)
                    .orElse(null);
        }

        /** Whether its own transaction gave a materialized view its {@link LogTies}. A refresh would have said so before. */
        boolean restampsMaterializedView() {
            return table.filter(SourceTable::isMaterializedView)
                    .map(it -> it.ties().published().get(oid))
                    .flatMap(stamp -> origin.filter(it -> (int) it.writer() == stamp.intValue()))
                    .isPresent();
        }

        public Described of(SourceTable other) {
            return new Described(
                    oid, Optional.of(other), defaults, emptyLeaves, locked, files, origin, zones, unlogged);
        }
    }

    /**
     * The values in a table or partition may have changed without row events.
     *
     * @param wasUnwatched whether it joins the publication, and earlier transactions may have written to it
     */
    record Rewritten(long oid, boolean wasUnwatched) implements Notice {}

    /** The same for the named columns only. The table's description follows. */
    record Recomputed(long oid, Set<String> columns) implements Notice {}

    /** DDL that the log tells of is about to replace this file of a table or partition. */
    record Rewriting(long oid, long file) implements Notice {}

    /**
     * DDL has given a materialized view new {@link LogTies}.
     *
     * @param found the stamp that it replaced, or zero if that is unknown
     * @param left the new stamp; zero up to version 0.5.0
     */
    record Restamped(long oid, long found, long left) implements Notice {}

    /** A transaction that may not see the newest catalog has changed the table, so it should be described afresh. */
    record Doubted(long oid) implements Notice {}

    /**
     * Objects that tables depend on have changed without a lock on those: they were renamed or dropped, say.
     *
     * @param spellings the {@link SourceTable#spellings} that are new with that
     */
    @JsonIgnoreProperties("types") // Up to version 0.4.0.
    record Renamed(Map<Long, String> spellings, List<SharedChange> changes) implements Notice {
        public Renamed {
            changes = Objects.requireNonNullElse(changes, List.of());
        }
    }

    /**
     * A table or partition is gone.
     *
     * @param writer its transaction; zero up to version 0.3.0
     */
    record Dropped(long oid, long writer) implements Notice {}

    /** Its transaction may have changed owners, privileges or policies. */
    record Access(boolean mayNarrow) implements Notice {}

    /** One topic of the database's attributes is now this. */
    record Learned(String topic, Attributes attributes) implements Notice {}

    /**
     * @param heading empty if the relation is not a mirrored view
     * @param keepsDefinition whether the one that the mirror has still holds
     * @param onlyRestricts whether the heading may be older than the mirror's, so that only the access that it takes away counts
     */
    record View(
            long oid,
            Optional<SourceView.Heading> heading,
            Optional<SourceView.Definition> definition,
            boolean keepsDefinition,
            boolean onlyRestricts,
            Optional<Origin> origin)
            implements Notice {
        /** One that capture has worked out. */
        public View(
                long oid,
                Optional<SourceView.Heading> heading,
                Optional<SourceView.Definition> definition,
                boolean keepsDefinition,
                boolean onlyRestricts) {
            this(oid, heading, definition, keepsDefinition, onlyRestricts, Optional.empty());
        }

        /** Whether it leaves the view without a definition until capture prints one. */
        public boolean isDoubted() {
            return heading.isPresent() && definition.isEmpty() && !keepsDefinition;
        }
    }

    /**
     * A relation that is not mirrored has just come to share its name with a table.
     *
     * @param writer its transaction, or 0 in the notices of earlier versions
     */
    record Hiding(long writer, String namespace, String name) implements Notice {}

    /** The routines that a transaction sees after DDL on one. It cannot see those of others that overlap with it. */
    record Routines(long writer, Map<String, List<SourceRoutine>> byName) implements Notice {}

    /** The oids of the types that a transaction's DDL touched, and the names that the domains among them have now. */
    record Domains(long writer, List<String> changed) implements Notice {}

    record Functions(List<FunctionChange> changes) implements Notice {
        public Functions {
            changes = List.copyOf(changes);
        }
    }

    /** Every table has been described. */
    record Listed() implements Notice {}

    /** Only makes a commit. */
    record Tick() implements Notice {}
}
