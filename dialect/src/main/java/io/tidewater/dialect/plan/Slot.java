package io.tidewater.dialect.plan;

import io.tidewater.dialect.type.SqlType;

/** A column of some step of a plan. It is equal only to itself, so it needs no qualifier. */
public final class Slot implements Expr {
    private final SqlType type;

    public Slot(SqlType type) {
        this.type = type;
    }

    @Override
    public SqlType type() {
        return type;
    }
}
