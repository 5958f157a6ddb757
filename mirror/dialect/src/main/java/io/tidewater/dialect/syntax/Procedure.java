package io.tidewater.dialect.syntax;

import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.TypeName;
import java.util.List;
import java.util.Set;

/** A body in PL/pgSQL that has no loop and changes nothing, as written. */
public record Procedure(Precedence precedence, List<Variable> variables, Block block) {

    /** What a name means that is both a column's and a variable's. */
    public enum Precedence {
        ERROR,
        USE_COLUMN,
        USE_VARIABLE
    }

    public record Variable(String name, TypeName type, Node initial) {
        /** Whether it takes the columns of whatever is selected into it. */
        public boolean isRecord() {
            return type.name().equals("record") && type.schema() == null && !type.array() && initial.equals(Node.NULL);
        }
    }

    public sealed interface Step {}

    public record Block(List<Step> steps, List<Handler> handlers) implements Step {}

    /** @param codes the SQLSTATEs that it catches, or the first characters that they share */
    public record Handler(Set<String> codes, List<Step> steps) {}

    public record Assign(String target, Node value) implements Step {}

    /** {@code SELECT … INTO}, or {@code PERFORM} if it has no targets. */
    public record Fetch(Query query, List<String> targets) implements Step {}

    public record If(Node condition, List<Step> then, List<Step> otherwise) implements Step {}

    public record Return(Node value) implements Step {}

    public record ReturnQuery(Query query) implements Step {}

    /** {@code RETURN} without a value. */
    public record Leave() implements Step {}

    /** The arguments of a message, which matter only in that they can fail. */
    public record Compute(Node value) implements Step {}

    public record Raise(SqlState state, String message) implements Step {}
}
