package io.tidewater.dialect.collation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.dialect.value.Utf8Spans;
import io.tidewater.dialect.value.ValueOrder;

/** An order of texts, by way of keys that compare by their code points. */
interface Order {
    Order BYTES = text -> text;

    /** Less than any other character of a key. No key holds a zero, which SQL text cannot. */
    char END = 1;

    /** Equal for texts that the locale does not tell apart. Unless it is the text itself, no key begins another. */
    String key(String text);

    /** As their keys do. */
    default int compare(String left, String right) {
        return ValueOrder.compare(key(left), key(right));
    }

    /** The same for UTF-8 where it lies. */
    default int compare(byte[] left, int leftFrom, int leftTo, byte[] right, int rightFrom, int rightTo) {
        return compare(
                new String(left, leftFrom, leftTo - leftFrom, UTF_8),
                new String(right, rightFrom, rightTo - rightFrom, UTF_8));
    }

    /** Writes each text's {@link #key(String)}, for one thread. */
    default Utf8Spans.Writer keys() {
        return Utf8Spans.byString(this::key);
    }

    /** The key under a collation, which if it is deterministic breaks ties by bytes. */
    default String key(String text, boolean deterministic) {
        return deterministic && !equals(BYTES) ? key(text) + text : key(text);
    }
}
