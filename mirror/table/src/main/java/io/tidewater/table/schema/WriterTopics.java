package io.tidewater.table.schema;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What transactions listed with their DDL, as {@code PREFIX.WRITER.NAME}. It counts beside a topic until capture has read
 * that anew, so that an older reading cannot undo it.
 */
public record WriterTopics(String prefix) {
    public String of(long writer) {
        return prefix + "." + writer;
    }

    /** The transactions whose lists still count. */
    public Set<Long> writers(Attributes database) {
        return database.topic(prefix).values().keySet().stream()
                .map(name -> Long.valueOf(name.substring(0, name.indexOf('.'))))
                .collect(Collectors.toSet());
    }

    /** The topic's attributes, and then each of those lists. */
    Stream<Attributes> beside(String topic, Attributes database) {
        return Stream.concat(Stream.of(topic), writers(database).stream().map(this::of))
                .map(database::topic);
    }
}
