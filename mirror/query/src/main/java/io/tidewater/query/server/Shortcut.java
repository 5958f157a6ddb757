package io.tidewater.query.server;

import io.tidewater.engine.Answer;
import java.util.function.Supplier;

/** A way to answer some queries without the engine. It gives an answer that PostgreSQL could give at that position. */
interface Shortcut {
    /** @param otherwise answers the query some other way, and raises whatever error it has */
    Answer answer(BoundQuery query, Supplier<Answer> otherwise);
}
