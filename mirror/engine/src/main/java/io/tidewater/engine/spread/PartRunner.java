package io.tidewater.engine.spread;

import io.tidewater.scan.Cancellation;

/** A query node, this one or another, that computes the result of a part. */
@FunctionalInterface
interface PartRunner<P, R> {
    R run(P part, Cancellation cancellation);
}
