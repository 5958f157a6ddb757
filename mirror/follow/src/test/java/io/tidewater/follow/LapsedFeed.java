package io.tidewater.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Environment;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.MissedChanges;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Change;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A mirror with the same entries three times: in the feed of {@code whole}, in that of {@code lapsed} until the older ones
 * expired, and as the rows of {@code entries}. An entry's id, its position and its time in microseconds are equal.
 *
 * <p>Of its {@code subscribers} and {@code readers}, some are behind. Those with the prefix {@code keen_} are not.
 *
 * <p>The name {@code swapped} had the older entries too, and then went to another table.
 */
public final class LapsedFeed {
    public static final long BEHIND = 25;
    public static final long LAST_EXPIRED = 40;
    public static final long AHEAD = 55;

    private static final ColumnType NUMBER = ColumnType.of(ColumnType.Kind.BIGINT);
    private static final ColumnType TEXT = ColumnType.of(ColumnType.Kind.TEXT);
    private static final ColumnType TIME = ColumnType.of(ColumnType.Kind.TIMESTAMPTZ);

    private final WrittenMirror written = new WrittenMirror(Environment.SYSTEM);
    private int tables;

    private LapsedFeed() {}

    public static MirrorFollower follower() {
        return new LapsedFeed().write();
    }

    private MirrorFollower write() {
        int whole = define("whole", Map.entry("id", NUMBER));
        int lapsed = define("lapsed", Map.entry("id", NUMBER));
        int entries = define("entries", Map.entry("id", NUMBER), Map.entry("pos", NUMBER), Map.entry("time", TIME));
        int former = define("swapped", Map.entry("id", NUMBER));
        defineReaders("", BEHIND);
        defineReaders("keen_", LAST_EXPIRED);
        for (long position = 20; position <= 70; position += 10) {
            while (written.position() < position) {
                written.begin();
            }
            insert(whole, position);
            insert(lapsed, position);
            insert(entries, position, position, position);
            if (position <= LAST_EXPIRED) {
                insert(former, position);
            }
            written.publish(0);
            written.compact();
            written.apply();
            if (position == LAST_EXPIRED) {
                long last = written.state().table(lapsed).feed().items().lastKey();
                written.commit(List.of(new Change.FeedExpired(lapsed, last)));
                swap(former);
            }
        }
        var follower = new MirrorFollower(
                Environment.SYSTEM, written.store, written.id, FollowerOptions.inMemory(16 << 20, Duration.ofDays(1)));
        follower.step();
        return follower;
    }

    /** Its namesake lacks changes from before its own feed, up to a later position. */
    private void swap(int former) {
        TableSchema old = written.state().table(former).schema();
        written.drop(former);
        int next = define(old.name(), Map.entry("id", NUMBER));
        written.begin();
        Attributes mark = MissedChanges.BEFORE_THE_FEED.markedIn(Attributes.NONE);
        written.define(new TableSchema(next, 1, old.namespace(), old.name(), old.columns(), old.keyColumnIds(), mark));
    }

    private void defineReaders(String prefix, long oldest) {
        int readers =
                define(prefix + "readers", Map.entry("name", TEXT), Map.entry("last", NUMBER), Map.entry("at", TIME));
        insert(readers, "late", oldest, oldest);
        insert(readers, "prompt", LAST_EXPIRED, LAST_EXPIRED);
        insert(readers, "ahead", AHEAD, AHEAD);
        insert(readers, "blank", null, null);
        int subscribers = define(
                prefix + "subscribers", Map.entry("name", TEXT), Map.entry("start", NUMBER), Map.entry("since", TIME));
        for (String name : List.of("prompt", "blank", "stale")) {
            insert(subscribers, name, oldest, oldest);
        }
        for (String name : List.of("late", "ahead", "fresh")) {
            insert(subscribers, name, AHEAD, AHEAD);
        }
    }

    @SafeVarargs
    private int define(String name, Map.Entry<String, ColumnType>... fields) {
        List<Column> columns = new ArrayList<>();
        for (Map.Entry<String, ColumnType> field : fields) {
            columns.add(new Column(columns.size() + 1, field.getKey(), field.getValue(), !columns.isEmpty()));
        }
        written.define(new TableSchema(++tables, 1, "public", name, columns, List.of(1)));
        return tables;
    }

    private void insert(int table, Object... values) {
        Map<Integer, Value> row = new HashMap<>();
        for (Object value : values) {
            row.put(
                    row.size() + 1,
                    switch (value) {
                        case null -> null;
                        case Long number -> new Value.OfLong(number);
                        default -> new Value.OfBytes(value.toString().getBytes(UTF_8));
                    });
        }
        written.change(table, "insert", row);
    }
}
