package io.tidewater.store.namespace;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.UUID;

/**
 * One process's hold on a node's name, which stands for that process's disk. A later run takes the name from an earlier
 * one, whose copies count no more from then on.
 *
 * @param id tells apart two processes that asked for the same number
 */
public record Run(long number, UUID id) {
    /** @throws IllegalArgumentException unless the text came from {@link #toString} */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Run parse(String text) {
        int dot = text.indexOf('.');
        if (dot < 0) {
            throw new IllegalArgumentException("Not a run: " + text);
        }
        return new Run(Long.parseLong(text.substring(0, dot)), UUID.fromString(text.substring(dot + 1)));
    }

    @JsonValue
    @Override
    public String toString() {
        return number + "." + id;
    }
}
