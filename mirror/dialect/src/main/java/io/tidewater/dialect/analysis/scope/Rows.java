package io.tidewater.dialect.analysis.scope;

import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.Comparisons;
import io.tidewater.dialect.function.Decimals;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * An analyzed query whose columns are still expressions, so that its user can cast them or take them apart.
 *
 * @param select without outputs
 */
public record Rows(Plan.Select select, List<NamedValue> columns, Sequence sequence) {
    public static Rows of(Plan from, List<Expr> where, List<NamedValue> columns) {
        return new Rows(Plan.Select.of(from, where, List.of()), columns, Sequence.NONE);
    }

    public List<Expr> values() {
        return columns.stream().map(NamedValue::value).toList();
    }

    public Rows known(Functions functions) {
        return new Rows(
                select,
                columns.stream()
                        .map(column -> column.with(Casts.known(functions, column.value())))
                        .toList(),
                sequence);
    }

    public Plan.Select project(List<Expr> values) {
        return select.projecting(values.stream().map(Projection::of).toList());
    }

    /** For a result, whose order shows. */
    public Rows inSequence() {
        if (!sequence.whole() || streamsSeries(project(values()))) {
            return this;
        }
        Plan.Arrangement unsorted = select.arrangement();
        var sorted = new Plan.Arrangement(unsorted.distinctOn(), sequence.keys(), unsorted.limit(), unsorted.offset());
        return arranged(sorted);
    }

    /** For rows of which only the first are kept. */
    public Rows forCut() {
        return sequence.whole()
                ? inSequence()
                : new Rows(select.arranged(select.arrangement().usually(sequence.keys())), columns, sequence);
    }

    /** For an arm of a UNION ALL, whose rows a correlated limit takes in their usual order. */
    public Rows asArm(Functions functions) {
        Plan.Arrangement own = select.arrangement();
        return own.isCut() || !own.distinctOn().isEmpty()
                ? this
                : new Rows(
                        select.arranged(
                                own.usually(withSets(functions, sequence).keys())),
                        columns,
                        sequence);
    }

    /** A series alone keeps its order without a sort, which would have to wait for its end. */
    static boolean streamsSeries(Plan plan) {
        return plan instanceof Plan.Series
                || (plan instanceof Plan.Select step && step.keepsOrder() && streamsSeries(step.from()));
    }

    public Rows arranged(Plan.Arrangement arrangement) {
        return new Rows(select.arranged(arrangement), columns, Sequence.NONE);
    }

    /** The number of each row that the set-returning functions among the columns make. */
    public static Expr ordinality(Functions functions, List<NamedValue> columns) {
        List<Expr> lengths = sets(columns)
                .map(set -> functions.call("cardinality", Choices.once(set)))
                .toList();
        return lengths.isEmpty()
                ? new Expr.Constant(1L, SqlType.INT8)
                : Call.of(Core.ORDINALS, SqlType.INT8, Comparisons.extreme(functions, true, lengths));
    }

    private static Stream<Expr> sets(List<NamedValue> columns) {
        return columns.stream()
                .flatMap(column -> column.value().parts().stream())
                .filter(part -> part.isCallOf(Core.UNNEST))
                .map(set -> set.children().getFirst());
    }

    private Sequence withSets(Functions functions, Sequence ofRows) {
        if (sets(columns).findAny().isEmpty()
                || sets(columns).anyMatch(set -> Choices.isVolatile(set) || Core.returnsSet(set))) {
            return sequence;
        }
        Sequence elements = Sequence.by(List.of(SortKey.ascending(ordinality(functions, columns))));
        return select.from().equals(Plan.Values.ONE_ROW) ? elements : ofRows.then(elements);
    }

    /** These rows as an item of a FROM clause. */
    public Input asInput(Functions functions) {
        // Equal columns keep slots of their own: grouping sets tell them apart, and each call of random() counts.
        List<Projection> outputs = new ArrayList<>();
        UnaryOperator<Expr> output = value -> {
            outputs.add(new Projection(Slot.holding(value.type(), List.of(value)), value));
            return outputs.getLast().slot();
        };
        List<NamedValue> named = known(functions).columns.stream()
                .map(column -> column.with(
                        Decimals.isRescaled(column.value())
                                ? column.value().map(output)
                                : output.apply(column.value())))
                .toList();
        List<SortKey> order = SortKey.map(select.arrangement().order(), output);
        Sequence known = withSets(
                        functions, sequence.tellsApart(select.from()) ? sequence : sequence.placed(Sequence.place()))
                .map(output);
        return new Input(select.projecting(List.copyOf(outputs)), FromNamespace.of("", named), order, known);
    }
}
