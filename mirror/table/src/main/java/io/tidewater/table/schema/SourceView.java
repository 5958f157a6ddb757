package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidewater.base.Json;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A view of the source, which is one attribute of the database.
 *
 * @param id drawn from the tables' ids, so that grants name both alike
 * @param oid the source's
 * @param definition empty from DDL that may have outdated it until it is described again
 */
public record SourceView(int id, long oid, Heading heading, Optional<Definition> definition) {
    public static final String TOPIC = "views";

    /**
     * @param invoker whether the reader needs grants on what the view reads
     * @param barrier whether the reader's conditions may see only the rows that the view shows
     * @param columnPrivileges whether some role may read only some of its columns
     * @param permitted whether its owner may read all that it reads
     */
    public record Heading(
            String namespace,
            String name,
            List<Output> columns,
            boolean invoker,
            boolean barrier,
            boolean columnPrivileges,
            boolean permitted) {
        public Heading in(String schema) {
            return new Heading(schema, name, columns, invoker, barrier, columnPrivileges, permitted);
        }

        /** This one, but open to no reader to whom the other is closed by privileges. */
        public Heading restrictedAs(Heading other) {
            return new Heading(
                    namespace,
                    name,
                    columns,
                    invoker,
                    barrier,
                    columnPrivileges || other.columnPrivileges,
                    permitted && other.permitted);
        }
    }

    /**
     * @param type as {@link ColumnType#sourceName}
     * @param refined whether it is a composite's field with a domain or a collation, which {@code type} does not show
     */
    public record Output(
            String name,
            String type,
            int modifier,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean refined) {
        public Output(String name, String type, int modifier) {
            this(name, type, modifier, false);
        }
    }

    /**
     * @param query as the source printed it. Its names are those of that moment, and {@code inputs} says what they mean.
     * @param omission why there is no query, if there is none
     * @param calls the source's own functions that it calls by name
     * @param ownRoutine any other function or operator that it uses, and that is not one of PostgreSQL's
     */
    public record Definition(
            Optional<String> query,
            Optional<String> omission,
            List<Input> inputs,
            List<SourceFunction.Ref> calls,
            Optional<String> ownRoutine) {
        public Definition {
            calls = Objects.requireNonNullElse(calls, List.of());
        }
    }

    /** @param whole whether the query uses its row as one value, which then has the columns of the moment */
    public record Input(long oid, String namespace, String name, List<InputColumn> columns, boolean whole) {}

    public record InputColumn(int number, String name, boolean used) {}

    /** This one, with whichever of {@code security_invoker} and {@code security_barrier} a later version has gained. */
    public SourceView guardedAs(SourceView later) {
        return with(heading.invoker || later.heading.invoker, heading.barrier || later.heading.barrier, definition);
    }

    /** This one with a later version's query and options. It has no query if the columns have changed. */
    public SourceView definedAs(SourceView later) {
        return with(
                later.heading.invoker,
                later.heading.barrier,
                later.definition.filter(_ -> later.heading.columns.equals(heading.columns)));
    }

    private SourceView with(boolean invoker, boolean barrier, Optional<Definition> query) {
        return new SourceView(
                id,
                oid,
                new Heading(
                        heading.namespace,
                        heading.name,
                        heading.columns,
                        invoker,
                        barrier,
                        heading.columnPrivileges,
                        heading.permitted),
                query);
    }

    public static List<SourceView> all(Attributes database) {
        return database.topic(TOPIC).values().values().stream()
                .map(SourceView::parse)
                .toList();
    }

    public static Optional<SourceView> find(Attributes database, long oid) {
        return database.get(attributeName(oid)).map(SourceView::parse);
    }

    public static String attributeName(long oid) {
        return TOPIC + "." + oid;
    }

    /** What {@link Input#oid} knows a table by. */
    public static Optional<Long> oidOf(TableSchema table) {
        return table.attributes().get("oid").map(Long::valueOf);
    }

    private static SourceView parse(String json) {
        return Json.parse(json.getBytes(UTF_8), SourceView.class);
    }
}
