package io.tidewater.dialect.analysis.expression;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tidewater.dialect.analysis.Analysis;
import io.tidewater.dialect.analysis.scope.Folding;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.function.Overload;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows PostgreSQL's folding of constants in one scope. It goes by the expressions as they were written, since their
 * translations call other functions. It computes nothing until it is asked.
 */
public final class ConstantFolder {
    /** The functions that are called even with a null. */
    private static final Set<String> NOT_STRICT = Set.of("""
        array_append array_cat array_fill array_position array_positions array_prepend array_remove array_replace \
        daterange greatest int4range int8range jsonb_set_lax least nullif num_nonnulls num_nulls numrange overlaps \
        quote_nullable set_config similar_escape string_to_array string_to_table tsrange tstzrange \
        concat concat_ws enum_first enum_last enum_range format format_type json_build_array json_build_object \
        jsonb_build_array jsonb_build_object pg_typeof""".split(" ", -1));

    /** The functions that are left for the run, whatever the types of their arguments. */
    private static final Set<String> STABLE = Set.of("""
        array_to_json array_to_string concat concat_ws convert convert_from convert_to enum_first enum_last enum_range \
        format format_type json_build_array json_build_object jsonb_build_array jsonb_build_object pg_typeof row_to_json \
        to_char to_date to_json to_jsonb to_number to_regclass to_regtype""".split(" ", -1));

    private static final Set<Kind> PLAIN = Set.of(Kind.BOOL, Kind.BYTEA, Kind.UUID, Kind.JSONB);

    private final Analysis analysis;
    private final Scope scope;
    private final IdentityHashMap<Node, Expr> meanings = new IdentityHashMap<>();
    private final IdentityHashMap<Node, Folding> found = new IdentityHashMap<>();
    private final Set<Node> inlined = Sets.newIdentityHashSet();
    private final Map<Expr, Expr> constants = new HashMap<>();

    ConstantFolder(Analysis analysis, Scope scope) {
        this.analysis = analysis;
        this.scope = scope;
    }

    /** PostgreSQL leaves for the run what depends on a zone, or on how a type other than the plain ones is spelt. */
    static boolean mayDependOnSettings(List<Expr> values) {
        Set<Kind> kinds = values.stream().map(part -> part.type().kind()).collect(Collectors.toSet());
        return kinds.contains(Kind.TIMESTAMPTZ)
                || (kinds.stream().anyMatch(Kind::isString)
                        && !kinds.stream()
                                .allMatch(kind -> kind.isString() || kind.isNumber() || PLAIN.contains(kind)));
    }

    /** Whether the function or operator of this name gives null for any null. */
    static boolean isStrict(String name, int arguments, SqlType result) {
        return !NOT_STRICT.contains(name)
                && !(name.equals("||") && result.is(Kind.ARRAY))
                && !(name.equals("array_to_string") && arguments == 3);
    }

    void note(Node node, Expr meaning) {
        if (scope.arguments() == null) {
            meanings.put(node, meaning);
        }
    }

    /** Whether PostgreSQL inlines a call of one of the source's functions, and so folds within it, is not known. */
    void noteInlined(Node.Call call) {
        inlined.add(call);
    }

    /** Even one that a null has cancelled since. */
    public boolean sawSetOrWindow() {
        return meanings.entrySet().stream()
                .anyMatch(each -> each.getKey() instanceof Node.Call call
                        && (call.clauses().over() != null || Core.returnsSet(each.getValue())));
    }

    @Nullable
    Expr meaning(Node node) {
        return meanings.get(node instanceof Node.NamedArgument named ? named.value() : node);
    }

    /** A definition stands for what PostgreSQL has as a function or a table, so nothing folds in it. */
    public Folding of(Node node) {
        Folding folding = scope.arguments() == null ? found.get(node) : Folding.NEVER;
        if (folding == null) {
            Expr meaning = meaning(node);
            folding = meaning != null && Core.returnsSet(meaning) ? Folding.NEVER : fold(node);
            found.put(node, folding);
            Expr.Constant value = folding.sure();
            if (meaning != null && value != null) {
                constants.put(meaning, value);
            }
        }
        return folding;
    }

    private Folding fold(Node node) {
        return switch (node) {
            case Node.Text _, Node.Numeral _, Node.Truth _ -> whole(node, List.of());
            // A parameter is a constant only in some of a prepared statement's plans.
            case Node.Parameter(int index) -> {
                analysis.literals.pin(index);
                yield Folding.UNKNOWN;
            }
            case Node.Subquery _, Node.Exists _, Node.ArrayQuery _ -> Folding.NEVER;
            case Node.Name name ->
                scope.isTable(name)
                        ? row(name.parts())
                        : scope.column(name).folding().get();
            case Node.Star star -> row(star.qualifier());
            case Node.FieldOf field -> opaque(List.of(field.row()));
            case Node.Row row -> opaque(row.fields());
            case Node.NamedArgument named -> of(named.value());
            case Node.Collate collate -> of(collate.value());
            case Node.Cast(Node.Text literal, var _) ->
                literal.value() == null ? nothing(node) : whole(node, List.of());
            case Node.Cast cast -> function(node, "", List.of(cast.value()));
            case Node.Operator operator -> function(node, operator.symbol(), operator.operands());
            case Node.Call call -> call(call);
            case Node.And and -> junction(node, and.terms(), false);
            case Node.Or or -> junction(node, or.terms(), true);
            case Node.Not not -> whole(node, List.of(not.term()));
            case Node.IsNull test -> whole(node, List.of(test.value()));
            case Node.IsTruth test -> whole(node, List.of(test.value()));
            case Node.IsDistinct test -> whole(node, List.of(test.left(), test.right()));
            case Node.InList test -> inList(test);
            case Node.Quantified test -> unlessStable(node, List.of(test.value(), test.set()));
            case Node.ArrayOf array -> whole(node, array.elements());
            case Node.Subscript subscript -> subscript(subscript);
            case Node.Slice slice ->
                whole(
                        node,
                        Stream.of(slice.array(), slice.from(), slice.to())
                                .filter(Objects::nonNull)
                                .toList());
            case Node.Case choice -> choice(choice);
        };
    }

    private Folding row(List<String> table) {
        return opaque(scope.table(table).columns().stream()
                .map(column -> column.folding().get()));
    }

    /** For what any one constant part may decide. */
    private Folding opaque(List<Node> parts) {
        return opaque(parts.stream().map(this::of));
    }

    private static Folding opaque(Stream<Folding> parts) {
        return parts.allMatch(Folding.NEVER::equals) ? Folding.NEVER : Folding.UNKNOWN;
    }

    /** For what is a constant if all its parts are. */
    private Folding whole(Node node, List<Node> parts) {
        List<Folding> each = parts.stream().map(this::of).toList();
        if (each.contains(Folding.NEVER)) {
            return Folding.NEVER;
        }
        Expr.Constant value = computed(node);
        return value != null && each.stream().allMatch(Folding::isSure)
                ? Folding.surely(value)
                : Folding.perhaps(value);
    }

    private Expr.@Nullable Constant computed(Node node) {
        Expr meaning = meaning(node);
        try {
            return meaning != null && Evaluator.constant(substituted(meaning)) instanceof Expr.Constant value
                    ? value
                    : null;
        } catch (PgException _) {
            return null;
        }
    }

    private Expr substituted(Expr value) {
        Expr constant = constants.get(value);
        return constant != null ? constant : value.map(this::substituted);
    }

    private Folding nothing(Node node) {
        return constant(node, null);
    }

    private Folding constant(Node node, @Nullable Object value) {
        Expr meaning = meaning(node);
        return meaning == null ? Folding.UNKNOWN : Folding.surely(new Expr.Constant(value, meaning.type()));
    }

    private Folding call(Node.Call call) {
        String name = call.name();
        List<Node> arguments = call.arguments();
        if (inlined.contains(call)) {
            return arguments.isEmpty() ? Folding.UNKNOWN : opaque(arguments);
        } else if (!call.clauses().equals(Node.Clauses.NONE)
                || name.equals("grouping")
                || FunctionTable.overloads(name).stream().anyMatch(each -> each.role() != Overload.Role.SCALAR)) {
            return Folding.NEVER;
        } else if (arguments.isEmpty()) {
            return name.equals("pi") ? whole(call, arguments) : Folding.NEVER;
        } else if (!analysis.catalog.functions(name).isEmpty()) {
            return arguments.stream().map(this::of).anyMatch(Folding::mayBeNull) ? Folding.UNKNOWN : Folding.NEVER;
        } else if (name.equals("coalesce")) {
            return chosen(
                    call,
                    arguments.stream()
                            .filter(argument -> !of(argument).isNull())
                            .findFirst()
                            .orElse(arguments.getLast()));
        } else if (name.equals("nullif")) {
            // Beside a null it is its first argument.
            Folding first = of(arguments.getFirst());
            return first.isNull() || of(arguments.getLast()).isNull()
                    ? chosen(call, arguments.getFirst())
                    : first.mayBeNull() ? Folding.UNKNOWN : unlessStable(call, arguments);
        }
        return function(call, name, arguments);
    }

    private Folding function(Node node, String name, List<Node> arguments) {
        Expr meaning = meaning(node);
        if (meaning != null && isStrict(name, arguments.size(), meaning.type())) {
            if (arguments.stream().map(this::of).anyMatch(Folding::isNull)) {
                return nothing(node);
            } else if (arguments.stream().map(this::of).anyMatch(Folding::mayBeNull)) {
                return Folding.perhaps(computed(node));
            }
        }
        return STABLE.contains(name) ? Folding.NEVER : unlessStable(node, arguments);
    }

    private Folding unlessStable(Node node, List<Node> arguments) {
        List<Expr> values = Stream.concat(Stream.of(node), arguments.stream())
                .map(this::meaning)
                .filter(Objects::nonNull)
                .toList();
        Folding folding = whole(node, arguments);
        boolean hidden = values.stream()
                .map(value -> value.type().scalar().kind())
                .anyMatch(kind -> kind == Kind.OPAQUE || kind == Kind.TIMESTAMPTZ);
        return hidden || mayDependOnSettings(values) ? folding.doubted() : folding;
    }

    private Folding junction(Node node, List<Node> terms, boolean decisive) {
        List<Folding> each = terms.stream().map(this::of).toList();
        if (each.stream().anyMatch(term -> term.is(decisive))) {
            return constant(node, decisive);
        }
        return each.stream().anyMatch(Folding::isDoubtful) ? Folding.UNKNOWN : whole(node, terms);
    }

    /** It may become an OR of comparisons, or one comparison with an array. */
    private Folding inList(Node.InList test) {
        if (of(test.value()).equals(Folding.NEVER)) {
            return test.list().stream().map(this::of).anyMatch(Folding::mayBeNull) ? Folding.UNKNOWN : Folding.NEVER;
        }
        Folding folding =
                unlessStable(test, Lists.asList(test.value(), test.list().toArray(Node[]::new)));
        return folding.equals(Folding.NEVER) ? Folding.UNKNOWN : folding;
    }

    /** Only the engine takes elements from arrays. */
    private Folding subscript(Node.Subscript subscript) {
        Expr.Constant array = of(subscript.array()).sure();
        Expr.Constant index = of(subscript.index()).sure();
        if (array != null && index != null) {
            if (array.isNull() || index.isNull()) {
                return nothing(subscript);
            } else if (array.constant() instanceof List<?> elements
                    && array.type().start() == SqlType.Start.ONE
                    && index.constant() instanceof Long at) {
                return constant(subscript, at >= 1 && at <= elements.size() ? elements.get(at.intValue() - 1) : null);
            }
        }
        return whole(subscript, List.of(subscript.array(), subscript.index()));
    }

    private Folding choice(Node.Case choice) {
        for (Node.When branch : choice.branches()) {
            Folding holds = choice.subject() == null
                    ? of(branch.condition())
                    : matches(of(choice.subject()), of(branch.condition()));
            if (holds.is(true)) {
                return chosen(choice, branch.result());
            } else if (!holds.isSure()) {
                return holds.equals(Folding.NEVER) ? holds : Folding.perhaps(computed(choice));
            }
        }
        return chosen(choice, choice.otherwise());
    }

    private static Folding matches(Folding subject, Folding test) {
        Expr.Constant left = subject.sure();
        Expr.Constant right = test.sure();
        if (subject.isNull() || test.isNull()) {
            return Folding.surely(new Expr.Constant(false, SqlType.BOOL));
        } else if (left != null
                && right != null
                && left.type().equals(right.type())
                && (left.type().kind().isInteger() || left.type().is(Kind.BOOL))) {
            return Folding.surely(new Expr.Constant(left.equals(right), SqlType.BOOL));
        }
        boolean varies = subject.equals(Folding.NEVER) || test.equals(Folding.NEVER);
        return varies && !subject.mayBeNull() && !test.mayBeNull() ? Folding.NEVER : Folding.UNKNOWN;
    }

    /** For what has come down to one of its parts, which may still have to be cast. */
    private Folding chosen(Node node, Node part) {
        Folding folding = of(part);
        Expr.Constant value = folding.value();
        Expr meaning = meaning(node);
        if (folding.isNull()) {
            return nothing(node);
        } else if (folding.mayBeNull()) {
            return Folding.UNKNOWN;
        }
        return value == null || (meaning != null && meaning.type().equals(value.type()))
                ? folding
                : unlessStable(node, List.of(part));
    }
}
