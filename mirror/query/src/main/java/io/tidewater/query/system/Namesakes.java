package io.tidewater.query.system;

import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.type.PrintedType;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Namesake;
import java.util.List;
import java.util.stream.Stream;

/** Tells which functions, operators and the like a search path does not find, because of a {@link Namesake}. */
final class Namesakes {
    private Namesakes() {}

    /** As qualified values of the type. */
    static List<String> hidden(Attributes database, PrintedType type, SearchPath path) {
        PrintedType bare = switch (type) {
            case REGPROCEDURE -> PrintedType.REGPROC;
            case REGOPERATOR -> PrintedType.REGOPER;
            default -> type;
        };
        List<String> schemas = path.withImplicit();
        return Namesake.groups(database).stream()
                .map(group -> group.stream()
                        .filter(it -> it.type().equals(bare.typeName()) && schemas.contains(it.schema()))
                        .toList())
                .flatMap(group -> hiddenAmong(group, schemas, bare != type))
                .distinct()
                .toList();
    }

    /** An earlier one with the same arguments hides a routine. So does any with others, where those are not printed. */
    private static Stream<String> hiddenAmong(List<Namesake> group, List<String> schemas, boolean withArguments) {
        return group.stream()
                .filter(one -> group.stream()
                        .anyMatch(other -> other.arguments().equals(one.arguments())
                                ? schemas.indexOf(other.schema()) < schemas.indexOf(one.schema())
                                : !withArguments))
                .map(it -> Quoting.identifierIfNeeded(it.schema()) + "." + it.name()
                        + (withArguments ? it.arguments() : ""));
    }
}
