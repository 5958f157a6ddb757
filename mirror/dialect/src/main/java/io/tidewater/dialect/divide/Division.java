package io.tidewater.dialect.divide;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.PlanMapper;
import java.util.List;
import java.util.Optional;

/** One way to compute a query in parts. The {@link #rest} gives its answer if the {@link #table} holds the rows of all parts. */
public final class Division {
    private final Plan.Select query;
    private final Basis basis;
    private final Cut cut;
    private final Relation.Table table;

    Division(Plan.Select query, Basis basis, Cut cut, String tableName) {
        this.query = query;
        this.basis = basis;
        this.cut = cut;
        table = cut.rows().table(tableName);
    }

    public Basis basis() {
        return basis;
    }

    public Relation.Table table() {
        return table;
    }

    public Plan.Select rest() {
        return replaced(query, cut.step(), cut.merge().apply(cut.rows().read(table)));
    }

    /**
     * What each part computes. Empty if one of the columns cannot be sent.
     *
     * @param columns those of the table that the rest reads
     */
    public Optional<Plan.Select> part(List<Relation.Attribute> columns) {
        return cut.rows()
                .outputs(columns)
                .map(outputs -> outputs.isEmpty() ? List.of(Plan.Projection.of(Core.TRUE)) : outputs)
                .map(cut.part()::projecting);
    }

    /** The query with another step in the place of one. */
    static Plan.Select replaced(Plan.Select query, Plan step, Plan other) {
        return new PlanMapper() {
            @Override
            @SuppressWarnings("ReferenceEquality") // A step that stands in several places is one object.
            protected Plan replace(Plan met) {
                return met == step ? within(other) : within(met);
            }

            // Leaves out those that only the former step read.
            @Override
            protected List<CommonTable> with(List<CommonTable> tables) {
                return super.with(tables.stream().filter(this::hasMet).toList());
            }
        }.rewrite(query);
    }
}
