package io.tidewater.table.metalog;

import io.tidewater.base.Position;

/** Hides every earlier row of the table. The sequence is its place among the changes of its commit. */
public record Truncation(Commit commit, long sequence) implements Step {
    @Override
    public Position firstPosition() {
        return commit.position();
    }

    @Override
    public Position lastPosition() {
        return commit.position();
    }

    @Override
    public Commit lastCommit() {
        return commit;
    }
}
