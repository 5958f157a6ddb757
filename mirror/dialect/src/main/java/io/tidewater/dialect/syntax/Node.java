package io.tidewater.dialect.syntax;

import io.tidewater.pgsql.lexer.TypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value expression as written. Special syntax that means a function call, such as TRIM, is parsed into one. */
public sealed interface Node {
    Node NULL = new Text(null);

    /** A quoted string, or NULL. */
    record Text(@Nullable String value) implements Node {}

    record Numeral(String digits) implements Node {}

    record Truth(boolean value) implements Node {}

    /** Counted from 0. */
    record Parameter(int index) implements Node {}

    record Name(List<String> parts, int offset) implements Node {}

    /** {@code *} or {@code table.*}. */
    record Star(List<String> qualifier) implements Node {}

    /** {@code (row).field}, where the field may be {@code *}. */
    record FieldOf(Node row, String field) implements Node {}

    /** A prefix or infix operator. LIKE and its kin appear under their operator names. It is {@code builtIn} if the query names it as one of {@code pg_catalog}. */
    record Operator(String symbol, List<Node> operands, int offset, boolean builtIn) implements Node {
        public Operator(String symbol, List<Node> operands, int offset) {
            this(symbol, operands, offset, false);
        }
    }

    record And(List<Node> terms) implements Node {}

    record Or(List<Node> terms) implements Node {}

    record Not(Node term) implements Node {}

    record IsNull(Node value, boolean negated) implements Node {}

    record IsTruth(Node value, boolean truth) implements Node {}

    record IsDistinct(Node left, Node right) implements Node {}

    record InList(Node value, List<Node> list) implements Node {}

    /** {@code value operator ANY|ALL (array or subquery)}. */
    record Quantified(Node value, String operator, boolean all, Node set, boolean builtIn) implements Node {}

    record Subquery(Query query) implements Node {}

    record Exists(Query query) implements Node {}

    record ArrayQuery(Query query) implements Node {}

    record ArrayOf(List<Node> elements) implements Node {}

    record Row(List<Node> fields) implements Node {}

    record Subscript(Node array, Node index) implements Node {}

    record Slice(Node array, @Nullable Node from, @Nullable Node to) implements Node {}

    record Case(@Nullable Node subject, List<When> branches, Node otherwise) implements Node {}

    record When(Node condition, Node result) {}

    record Cast(Node value, TypeName type) implements Node {}

    record Collate(Node value, @Nullable String schema, String collation) implements Node {}

    /**
     * A call of a function, aggregate or window function.
     *
     * @param name with its schema, unless that is one of PostgreSQL's
     * @param schema as it was written. SQL's own syntax means {@code pg_catalog}.
     * @param variadic whether its last argument is marked {@code VARIADIC}
     */
    record Call(
            String name,
            List<Node> arguments,
            Clauses clauses,
            int offset,
            @Nullable String schema,
            boolean variadic) implements Node {
        private static final String PG_CATALOG = "pg_catalog";

        Call(String name, List<Node> arguments, Clauses clauses, int offset) {
            this(name, arguments, clauses, offset, null, false);
        }

        Call in(String other) {
            return new Call(name, arguments, clauses, offset, other, variadic);
        }

        Call asBuiltIn() {
            return in(PG_CATALOG);
        }

        public boolean builtIn() {
            return PG_CATALOG.equals(schema);
        }

        public String bareName() {
            return schema != null && name.startsWith(schema + ".") ? name.substring(schema.length() + 1) : name;
        }

        public static Call of(String name, int offset, Node... arguments) {
            return new Call(name, List.of(arguments), Clauses.NONE, offset).asBuiltIn();
        }
    }

    /** What only an aggregate or window call may have. */
    record Clauses(
            boolean star,
            boolean distinct,
            List<Query.SortItem> order,
            boolean withinGroup,
            @Nullable Node filter,
            @Nullable Window over) {
        public static final Clauses NONE = new Clauses(false, false, List.of(), false, null, null);
    }

    /** A window, which may be the named one {@code base}, or start from a {@code copy} of it. */
    record Window(
            @Nullable String base,
            boolean copy,
            List<Node> partition,
            List<Query.SortItem> order,
            @Nullable Frame frame) {}

    record Frame(Unit unit, FrameBound start, FrameBound end, Exclusion exclusion) {
        public enum Unit {
            ROWS,
            RANGE,
            GROUPS
        }

        public enum Exclusion {
            NO_OTHERS,
            CURRENT_ROW,
            GROUP,
            TIES
        }
    }

    record FrameBound(Side side, @Nullable Node offset) {
        /** In the order of the rows. */
        public enum Side {
            UNBOUNDED_PRECEDING,
            PRECEDING,
            CURRENT_ROW,
            FOLLOWING,
            UNBOUNDED_FOLLOWING
        }
    }

    /** An argument given as {@code name => value}. */
    record NamedArgument(String name, Node value) implements Node {}
}
