package io.tidewater.query.session;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tidewater.base.ClusterConfig;
import io.tidewater.dialect.Relation.Name;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.Translator;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.settings.SettingValues;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.access.Users;
import io.tidewater.query.setting.SessionConventions;
import io.tidewater.query.system.RelationNamespace;
import io.tidewater.query.system.SearchPath;
import io.tidewater.query.view.Draft;
import io.tidewater.query.view.OwnRelation.Sort;
import io.tidewater.query.view.PortableTimes;
import io.tidewater.query.view.StoredFile;
import io.tidewater.query.view.StoredTable;
import io.tidewater.query.view.StoredView;
import io.tidewater.query.view.ViewCommand;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/** Turns a statement about schemas or relations into a change of a {@link Draft}, by resolving its names against the source's. */
public final class ViewChange {
    private static final String INVOKER = "security_invoker";
    private static final String BARRIER = "security_barrier";

    private final Users users;
    private final Client client;
    private final QueryRunner.Standpoint standpoint;
    private final RelationNamespace namespace;
    private final SearchPath path;

    ViewChange(Users users, Client client, QueryRunner.Standpoint standpoint) {
        this.users = users;
        this.client = client;
        this.standpoint = standpoint;
        namespace = standpoint.namespace();
        path = standpoint.meaning().path();
    }

    Consumer<Draft> of(ViewCommand command) {
        return switch (command) {
            case ViewCommand.InDatabase(var _, String database, ViewCommand inner) -> {
                requireDatabase(database);
                yield of(inner);
            }
            case ViewCommand.CreateSchema create -> createSchema(create);
            case ViewCommand.RenameSchema rename -> {
                requireNoSourceSchema(rename.name(), rename.tag());
                requireNewSchema(rename.newName());
                yield draft -> draft.renameSchema(rename.name(), rename.newName());
            }
            case ViewCommand.DropSchemas drop -> {
                drop.names().forEach(name -> requireNoSourceSchema(name, drop.tag()));
                yield draft -> drop.names().forEach(name -> draft.dropSchema(name, drop.ifExists(), drop.cascade()));
            }
            case ViewCommand.CommentOnSchema comment -> {
                requireNoSourceSchema(comment.name(), comment.tag());
                yield draft -> draft.commentOnSchema(comment.name(), comment.text());
            }
            case ViewCommand.CreateView create -> {
                Name name = newName(schemaFor(create.name()), create.name().name());
                StoredView.Query query = query(create);
                yield draft ->
                        draft.createView(name, query, create.orReplace(), namespace.isSchemaAtSource(name.schema()));
            }
            case ViewCommand.Rename rename ->
                existing(rename.name(), "relation", rename.ifExists(), rename.tag())
                        .map(old -> unchanged(old).andThen(rename(old, rename)))
                        .orElse(_ -> {});
            case ViewCommand.RenameColumn rename ->
                existing(rename.name(), "relation", rename.ifExists(), rename.tag())
                        .<Consumer<Draft>>map(
                                name -> draft -> draft.renameColumn(name, rename.column(), rename.newName()))
                        .orElse(_ -> {});
            case ViewCommand.Drop drop -> {
                List<Name> names = drop.names().stream()
                        .flatMap(name -> existing(name, drop.sort().toString(), drop.ifExists(), drop.tag()).stream())
                        .toList();
                yield names.stream()
                        .map(this::unchanged)
                        .reduce(_ -> {}, Consumer::andThen)
                        .andThen(draft -> draft.drop(drop.sort(), names, drop.ifExists(), drop.cascade()));
            }
            case ViewCommand.Comment comment -> {
                Name name = existing(comment.name(), "relation", false, comment.tag())
                        .orElseThrow();
                yield draft -> draft.comment(name, comment.column(), comment.text());
            }
        };
    }

    private Consumer<Draft> createSchema(ViewCommand.CreateSchema create) {
        if (create.ifNotExists() && namespace.isSchemaAtSource(create.name())) {
            return _ -> {};
        }
        requireNewSchema(create.name());
        Optional<UUID> user = create.user()
                .filter(name -> !name.equals(ClusterConfig.OWNER))
                .map(name -> users.idOf(name)
                        .orElseThrow(() -> new PgException(
                                SqlState.UNDEFINED_OBJECT, "the mirror has no user \"%s\"".formatted(name))));
        return draft -> draft.createSchema(create.name(), user, create.ifNotExists());
    }

    public static PgException mixing(String tag) {
        return new PgException(
                SqlState.READ_ONLY_SQL_TRANSACTION,
                "cannot execute %s on lasting and temporary objects together".formatted(tag));
    }

    /** The temporary tables that these names mean, if any does. */
    List<StoredTable> temporaryTables(List<Name> names, String tag) {
        List<StoredTable> found = names.stream()
                .map(this::resolved)
                .flatMap(name -> namespace.own().table(name).stream())
                .filter(StoredTable::isTemporary)
                .toList();
        if (!found.isEmpty()
                && names.stream()
                        .map(this::resolved)
                        .anyMatch(name ->
                                !name.schema().isEmpty() && !name.schema().equals(StoredTable.TEMPORARY))) {
            throw mixing(tag);
        }
        return found;
    }

    private Name resolved(Name name) {
        return name.schema().isEmpty()
                ? new Name(namespace.schemaOf(name.name(), path).orElse(""), name.name())
                : name;
    }

    void requireDatabase(String database) {
        if (!database.equals(client.database())) {
            throw new PgException(
                    SqlState.FEATURE_NOT_SUPPORTED, "cross-database references are not implemented: " + database);
        }
    }

    /** If it is a table, requires that no other transaction writes it before this one commits. PostgreSQL would make that wait. */
    Consumer<Draft> unchanged(Name name) {
        StoredTable table = namespace.own().table(name).orElse(null);
        if (table == null) {
            return _ -> {};
        }
        List<StoredFile> files = standpoint.own().filesOf(table);
        return draft -> draft.requireUnchanged(table, files);
    }

    private Consumer<Draft> rename(Name old, ViewCommand.Rename rename) {
        Name wanted = rename.newName();
        Name name =
                wanted.name().isEmpty() ? newName(wanted.schema(), old.name()) : newName(old.schema(), wanted.name());
        if (namespace.own().table(old).isPresent()) {
            requireNoSourceSchema(name.schema(), rename.tag());
        }
        boolean inSourceSchema = namespace.isSchemaAtSource(name.schema());
        return draft -> {
            if (rename.sort() != Sort.TABLE) {
                var _ = draft.changeable(old, rename.sort());
            }
            draft.rename(old, name, inSourceSchema);
        };
    }

    StoredView.Query query(ViewCommand.CreateView create) {
        for (String option : create.options().keySet()) {
            if (!option.equals(INVOKER) && !option.equals(BARRIER)) {
                throw PgException.unsupported("the option %s of a view".formatted(option));
            }
        }
        describe(create.query());
        SessionConventions.Meaning meaning = standpoint.meaning();
        var request = new Translator.Request(
                create.query(), List.of(), meaning.conventions(), meaning.catalog(namespace, client.database()));
        Translation translation = Translator.translate(request);
        if (!translation.parameterTypes().isEmpty()) {
            throw new PgException(SqlState.UNDEFINED_PARAMETER, "the query of a view cannot have parameters");
        }
        if (Iterables.any(
                Translator.mentions(request), input -> input.meant().schema().equals(StoredTable.TEMPORARY))) {
            throw mixing(create.tag());
        }
        return new StoredView.Query(
                create.query().strip(),
                columns(create.columns(), Lists.transform(translation.columns(), ResultColumn::name)),
                Translator.mentions(request),
                path.schemas().stream()
                        .filter(schema -> namespace.hasSchema(schema, path))
                        .toList(),
                PortableTimes.of(meaning.conventions().literals()),
                isOn(create, INVOKER),
                isOn(create, BARRIER));
    }

    private void describe(String query) {
        try {
            standpoint.describe().accept(query);
        } catch (PgException e) {
            throw e.state() == SqlState.FEATURE_NOT_SUPPORTED && e.hint() == null
                    ? e.withHint(
                            "A view of the mirror's own cannot use the companion. Create it at the source, or as a temporary view.")
                    : e;
        }
    }

    private static boolean isOn(ViewCommand.CreateView create, String option) {
        try {
            return SettingValues.parseBoolean(create.options().getOrDefault(option, "off"));
        } catch (IllegalArgumentException e) {
            throw new PgException(
                    SqlState.INVALID_PARAMETER_VALUE, "invalid value for boolean option \"%s\"".formatted(option), e);
        }
    }

    /** The names of a query's columns, of which a statement may give the first. */
    static List<String> columns(List<String> given, List<String> ofQuery) {
        if (given.size() > ofQuery.size()) {
            throw new PgException(SqlState.SYNTAX_ERROR, "too many column names were specified");
        }
        Set<String> names = new LinkedHashSet<>();
        for (String name : Iterables.concat(given, Iterables.skip(ofQuery, given.size()))) {
            if (!names.add(name)) {
                throw new PgException(
                        SqlState.DUPLICATE_COLUMN, "column \"%s\" specified more than once".formatted(name));
            }
        }
        return List.copyOf(names);
    }

    Optional<Name> existing(Name name, String what, boolean ifExists, String tag) {
        String schema = resolved(name).schema();
        if (namespace.own().has(schema, name.name())) {
            return Optional.of(new Name(schema, name.name()));
        } else if (namespace.isAtSource(schema, name.name())
                || (RelationNamespace.isReservedSchema(schema) && !schema.equals(StoredTable.TEMPORARY))) {
            throw PgException.readOnly(tag);
        } else if (!ifExists) {
            throw Draft.noSuch(what, name);
        }
        client.notice(SqlState.SUCCESSFUL_COMPLETION, Draft.noSuch(what, name).getMessage() + ", skipping");
        return Optional.empty();
    }

    /** Only the mirror's own schemas hold tables. */
    Name newTable(Name written, String tag) {
        if (written.schema().equals(StoredTable.TEMPORARY)) {
            return written;
        }
        requireNoSourceSchema(schemaFor(written), tag);
        return newName(schemaFor(written), written.name());
    }

    private String schemaFor(Name created) {
        return !created.schema().isEmpty()
                ? created.schema()
                : path.schemas().stream()
                        .filter(schema -> schema.equals(SearchPath.TEMPORARY) || namespace.hasSchema(schema, path))
                        .findFirst()
                        .orElseThrow(() -> new PgException(
                                SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in"));
    }

    private Name newName(String schema, String name) {
        requireUnreserved(schema);
        if (namespace.isAtSource(schema, name)) {
            throw new PgException(
                    SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists at the source".formatted(name));
        }
        return new Name(schema, name);
    }

    private void requireNewSchema(String name) {
        requireUnreserved(name);
        if (namespace.isSchemaAtSource(name)) {
            throw new PgException(
                    SqlState.DUPLICATE_SCHEMA, "schema \"%s\" already exists at the source".formatted(name));
        }
    }

    private static void requireUnreserved(String schema) {
        if (RelationNamespace.isReservedSchema(schema)) {
            throw new PgException(SqlState.RESERVED_NAME, "the schema name \"%s\" is reserved".formatted(schema));
        }
    }

    private void requireNoSourceSchema(String name, String tag) {
        if (!namespace.own().hasSchema(name)
                && (namespace.isSchemaAtSource(name) || RelationNamespace.isReservedSchema(name))) {
            throw PgException.readOnly(tag);
        }
    }
}
