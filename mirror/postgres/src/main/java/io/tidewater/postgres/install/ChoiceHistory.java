package io.tidewater.postgres.install;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Json;
import io.tidewater.base.NamePatterns;
import io.tidewater.base.Setting;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.table.schema.Attributes;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps an old copy of the cluster's file from letting in what has since been left out. Such a copy is the very file of
 * an operator who takes that change back, so the operator must raise {@code source.revision} too. The database and the
 * mirror each keep the history, so it outlasts a restore of either.
 *
 * @param present the {@linkplain Exclusions#choice choice} in force
 * @param all those that have been in force
 * @param keptOut for an exclusion in force, the full names of all that it keeps out, such as what has been renamed since
 */
public record ChoiceHistory(
        Attributes present, List<Attributes> all, BiFunction<Setting<String>, String, List<String>> keptOut) {
    /** Stands for the choices that versions up to 0.3.0 replaced without a record. Their files have no revision. */
    static final Attributes UNKNOWN = Attributes.of(Map.of("unknown", "true"));

    private static final List<Setting<String>> EXCLUSIONS =
            List.of(Settings.SOURCE_EXCLUDE_TABLES, Settings.SOURCE_EXCLUDE_COLUMNS);

    private static final ChoiceHistory NONE = new ChoiceHistory(Attributes.NONE, List.of(), (_, _) -> List.of());

    public static ChoiceHistory inMirror(MirrorCatalog.Stored catalog) {
        Attributes record = catalog.database().topic(Exclusions.RECORD);
        return parse(
                record.get("choice"),
                record.get("choices"),
                (setting, pattern) -> Exclusions.keptOut(record, setting, pattern));
    }

    /** An uninstall records an empty choice that nobody made. From then on only the mirror's history counts. */
    public static ChoiceHistory inDatabase(SourceConnection link) {
        return Installation.has(link, "settings") && !Installation.isLeaving(link)
                ? link.one(
                        "SELECT s ->> 'choice', s ->> 'choices' FROM @mirror@.settings() s",
                        row -> parse(
                                Optional.ofNullable(row.getString(1)),
                                Optional.ofNullable(row.getString(2)),
                                (setting, pattern) -> Exclusions.keptOut(link, setting, pattern)))
                : NONE;
    }

    private static ChoiceHistory parse(
            Optional<String> present, Optional<String> all, BiFunction<Setting<String>, String, List<String>> keptOut) {
        return present.isEmpty() || all.isEmpty()
                ? NONE
                : new ChoiceHistory(
                        Json.parse(present.get().getBytes(UTF_8), Attributes.class),
                        List.of(Json.parse(all.get().getBytes(UTF_8), Attributes[].class)),
                        keptOut);
    }

    /** Settings that the operator has just changed. If they choose other tables or columns, they are the next revision. */
    public static ClusterConfig revised(ClusterConfig before, ClusterConfig after) {
        long revision = before.get(Settings.SOURCE_REVISION);
        return after.get(Settings.SOURCE_REVISION) == revision
                        && !Exclusions.choice(after).equals(Exclusions.choice(before))
                ? after.withSettings(Map.of(Settings.SOURCE_REVISION.name(), Long.toString(revision + 1)))
                : after;
    }

    /** @throws UserError if these settings let something in as an earlier choice did, and may be as old as that */
    public void refuseOldFile(ClusterConfig config) {
        refuse(unconfirmedOpenings(config));
    }

    /** The same after {@link #revised}, which confirms what the operator has changed and not the rest of the file. */
    public void refuseOldFile(ClusterConfig inFile, ClusterConfig changed) {
        refuseOldFile(changed);
        ClusterConfig unrevised = changed.withSettings(Map.of(
                Settings.SOURCE_REVISION.name(),
                inFile.get(Settings.SOURCE_REVISION).toString()));
        if (!Exclusions.choice(unrevised).equals(Exclusions.choice(inFile))
                && changed.get(Settings.SOURCE_REVISION) == inFile.get(Settings.SOURCE_REVISION) + 1) {
            refuse(Sets.intersection(unconfirmedOpenings(inFile), unconfirmedOpenings(unrevised)));
        }
    }

    private void refuse(Set<String> openings) {
        if (!openings.isEmpty()) {
            throw new UserError(
                    "The cluster's file may be an old one, and would let in what has since been left out: %s. Use the present file. If the change is meant, set %s to %d."
                            .formatted(
                                    String.join(", and ", openings),
                                    Settings.SOURCE_REVISION.name(),
                                    highestRevision() + 1));
        }
    }

    private long highestRevision() {
        return all.stream()
                .mapToLong(choice -> Settings.SOURCE_REVISION.parse(text(choice, Settings.SOURCE_REVISION)))
                .max()
                .orElse(0);
    }

    private Set<String> unconfirmedOpenings(ClusterConfig config) {
        if (config.get(Settings.SOURCE_REVISION) > highestRevision()) {
            return Set.of();
        }
        Set<String> undone = openings(Exclusions.choice(config));
        if (Exclusions.choice(config).get(Settings.SOURCE_REVISION.name()).isPresent() || !all.contains(UNKNOWN)) {
            // A file that has lost a line is no older one, and no more meant.
            Attributes emptied = present;
            for (Setting<String> setting : EXCLUSIONS) {
                if (NamePatterns.items(config.get(setting)).isEmpty()) {
                    emptied = emptied.with(setting.name(), Optional.empty());
                }
            }
            undone.retainAll(Stream.concat(all.stream(), Stream.of(emptied))
                    .flatMap(choice -> openings(choice).stream())
                    .collect(Collectors.toSet()));
        }
        return undone;
    }

    /** Each way in which a choice may let in more than the present one. */
    private Set<String> openings(Attributes choice) {
        Set<String> found = new LinkedHashSet<>();
        for (Setting<String> setting : EXCLUSIONS) {
            Sets.difference(patterns(present, setting), patterns(choice, setting)).stream()
                    .filter(pattern -> !covers(choice, setting, pattern)
                            || !keptOut.apply(setting, pattern).stream()
                                    .allMatch(name -> covers(choice, setting, name)))
                    .forEach(pattern -> found.add("%s lacks '%s'".formatted(setting.name(), pattern)));
        }
        for (Setting<String> setting :
                List.of(Settings.SOURCE_TABLES, Settings.SOURCE_ALLOW_TABLES, Settings.SOURCE_ALLOW_COLUMNS)) {
            patterns(choice, setting).stream()
                    .filter(pattern -> !covers(present, setting, pattern))
                    .forEach(pattern -> found.add("%s has '%s'".formatted(setting.name(), pattern)));
        }
        return found;
    }

    private static boolean covers(Attributes choice, Setting<String> setting, String item) {
        return NamePatterns.covers(setting, text(choice, setting), item);
    }

    private static Set<String> patterns(Attributes choice, Setting<String> setting) {
        return new LinkedHashSet<>(NamePatterns.items(text(choice, setting)));
    }

    private static String text(Attributes choice, Setting<?> setting) {
        return choice.get(setting.name()).orElse(setting.defaultText());
    }
}
