package io.tidewater.dialect.collation;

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

    /** The key under a collation, which if it is deterministic breaks ties by bytes. */
    default String key(String text, boolean deterministic) {
        return deterministic && !equals(BYTES) ? key(text) + text : key(text);
    }
}
