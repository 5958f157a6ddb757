package io.tidewater.base;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The settings {@code source.NAME.url}, and the rules for those names. */
public final class FurtherSourceSettings {
    private static final Pattern KEY = Pattern.compile("source\\.([^.]*)\\.url");
    private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_]{0,19}");
    private static final List<String> RESERVED = List.of("public", "pg", "tidewater", "information");

    private FurtherSourceSettings() {}

    public static String key(String name) {
        return "source." + name + ".url";
    }

    static boolean isKey(String setting) {
        return KEY.matcher(setting).matches();
    }

    /** The URL of each by its name. It is empty for one that is to be removed. */
    public static SortedMap<String, String> among(Map<String, String> settings) {
        SortedMap<String, String> urls = new TreeMap<>();
        settings.forEach((setting, url) -> {
            Matcher key = KEY.matcher(setting);
            if (key.matches()) {
                urls.put(key.group(1), url);
            }
        });
        return urls;
    }

    static List<String> shards(Map<String, String> settings) {
        return Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToList(settings.getOrDefault(Settings.SOURCE_SHARDS.name(), ""));
    }

    static void check(Map<String, String> settings) {
        among(settings).keySet().forEach(FurtherSourceSettings::checkName);
        Map<String, String> urls = Maps.filterValues(among(settings), url -> !url.isEmpty());
        List<String> shards = shards(settings);
        checkShards(shards, urls.keySet());
        if (!shards.isEmpty()
                && !settings.getOrDefault(Settings.HISTORY_TABLES.name(), "").isEmpty()) {
            throw new UserError("%s cannot be used with shards.".formatted(Settings.HISTORY_TABLES.name()));
        }
        Set<String> withSchemas = Sets.filter(urls.keySet(), name -> !shards.contains(name));
        for (String name : Sets.union(urls.keySet(), Set.copyOf(shards))) {
            withSchemas.stream()
                    .filter(other -> withSchemas.contains(name) && other.startsWith(name + "_"))
                    .forEach(other -> {
                        throw new UserError(
                                "The sources %s and %s could have schemas of the same name. Choose another name for one."
                                        .formatted(name, other));
                    });
            if (settings.getOrDefault(Settings.SOURCE_URL.name(), "").isEmpty()) {
                throw new UserError(
                        "The source %s needs a PostgreSQL source without a name beside it, which decides logins and the defaults of sessions."
                                .formatted(name));
            }
            for (Setting<String> choice :
                    List.of(Settings.SOURCE_TABLES, Settings.SOURCE_EXCLUDE_TABLES, Settings.SOURCE_EXCLUDE_COLUMNS)) {
                if (!settings.getOrDefault(choice.name(), choice.defaultText()).equals(choice.defaultText())) {
                    throw new UserError(
                            "%s cannot be used with the source %s, since a source with a name is mirrored whole."
                                    .formatted(choice.name(), name));
                }
            }
        }
    }

    private static void checkShards(List<String> shards, Set<String> withUrls) {
        for (String name : shards) {
            checkName(name);
            boolean isFirst = name.equals(shards.getFirst());
            if (Collections.frequency(shards, name) > 1 || (isFirst && withUrls.contains(name))) {
                throw new UserError("Two sources or shards have the name %s.".formatted(name));
            } else if (!isFirst && !withUrls.contains(name)) {
                throw new UserError("The shard %s needs a URL in %s.".formatted(name, key(name)));
            }
        }
    }

    private static void checkName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new UserError(
                    "'%s' cannot name a source. Use up to 20 lower-case letters, digits and underscores, and begin with a letter."
                            .formatted(name));
        } else if (name.equals(SourceStatus.FIRST)) {
            throw new UserError("'first' cannot name a source, since it stands for the one without a name.");
        } else if (RESERVED.stream().anyMatch(word -> name.equals(word) || name.startsWith(word + "_"))) {
            throw new UserError(
                    "'%s' cannot name a source, since its schemas would clash with PostgreSQL's or the mirror's own."
                            .formatted(name));
        }
    }
}
