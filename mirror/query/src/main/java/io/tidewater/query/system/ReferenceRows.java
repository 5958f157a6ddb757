package io.tidewater.query.system;

import com.google.common.base.Splitter;
import io.tidewater.pgsql.codec.Interval;
import io.tidewater.pgsql.codec.ZoneDatabase;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** PostgreSQL's lists of keywords and time zones. */
public final class ReferenceRows {
    private static final Map<String, String> CATEGORIES = Map.of(
            "U",
            "unreserved",
            "C",
            "unreserved (cannot be function or type name)",
            "T",
            "reserved (can be function or type name)",
            "R",
            "reserved");

    private ReferenceRows() {}

    /** A line of the file has a category, whether its words can be bare labels, and those words. */
    static void keywords(SystemRows out) {
        Map<String, List<String>> lines = new TreeMap<>();
        SystemSchema.read("keywords.txt")
                .lines()
                .map(Splitter.on(' ')::splitToList)
                .forEach(line -> line.stream().skip(2).forEach(word -> lines.put(word, line)));
        lines.forEach((word, line) -> out.add()
                .with("word", word)
                .with("catcode", line.get(0))
                .with("barelabel", line.get(1))
                .with("catdesc", CATEGORIES.get(line.get(0)))
                .with("baredesc", Boolean.parseBoolean(line.get(1)) ? "can be bare label" : "requires AS"));
    }

    /** The mirror knows each zone's offsets, but not what they are called. */
    public static void zones(ZoneDatabase zones, Instant now, SystemRows out) {
        for (String name : zones.offsets().keySet()) {
            int seconds = zones.rulesOf(name).orElseThrow().getOffset(now).getTotalSeconds();
            out.add().with("name", name).with("utc_offset", new Interval(0, 0, TimeUnit.SECONDS.toMicros(seconds)));
        }
    }
}
