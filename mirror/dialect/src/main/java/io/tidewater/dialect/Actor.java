package io.tidewater.dialect;

/** Whose privileges and policies hold for a part of a query. */
public sealed interface Actor {
    Actor SESSION = new Session();

    /** The connection's user, with its grants here and the role that it has taken. */
    record Session() implements Actor {}

    /** A role of the source, such as the owner of a view. Grants here play no part. */
    record Role(long oid, String name) implements Actor {}
}
