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
import io.tidewater.query.view.PortableTimes;
import io.tidewater.query.view.StoredView;
import io.tidewater.query.view.ViewCommand;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/** Turns a statement about views into a change of a {@link Draft}, by resolving its names against the source's. */
final class ViewChange {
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
                if (!database.equals(client.database())) {
                    throw new PgException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "cross-database references are not implemented: " + database);
                }
                yield of(inner);
            }
            case ViewCommand.CreateSchema create -> createSchema(create);
            case ViewCommand.RenameSchema rename -> {
                requireNoSourceSchema(rename.name(), rename);
                requireNewSchema(rename.newName());
                yield draft -> draft.renameSchema(rename.name(), rename.newName());
            }
            case ViewCommand.DropSchemas drop -> {
                drop.names().forEach(name -> requireNoSourceSchema(name, drop));
                yield draft -> drop.names().forEach(name -> draft.dropSchema(name, drop.ifExists(), drop.cascade()));
            }
            case ViewCommand.CommentOnSchema comment -> {
                requireNoSourceSchema(comment.name(), comment);
                yield draft -> draft.commentOnSchema(comment.name(), comment.text());
            }
            case ViewCommand.CreateView create -> {
                Name name = newName(
                        create.name().schema().isEmpty()
                                ? currentSchema()
                                : create.name().schema(),
                        create.name().name());
                StoredView.Query query = query(create);
                yield draft ->
                        draft.createView(name, query, create.orReplace(), namespace.isSchemaAtSource(name.schema()));
            }
            case ViewCommand.RenameView rename ->
                existing(rename.name(), rename.ifExists(), rename)
                        .map(old -> renameView(old, rename.newName()))
                        .orElse(_ -> {});
            case ViewCommand.DropViews drop -> {
                List<Name> names = drop.names().stream()
                        .flatMap(name -> existing(name, drop.ifExists(), drop).stream())
                        .toList();
                yield draft -> draft.dropViews(names, drop.ifExists(), drop.cascade());
            }
            case ViewCommand.CommentOnView comment -> {
                Name name = existing(comment.name(), false, comment).orElseThrow();
                yield draft -> draft.commentOnView(name, comment.column(), comment.text());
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

    private Consumer<Draft> renameView(Name old, Name wanted) {
        Name name =
                wanted.name().isEmpty() ? newName(wanted.schema(), old.name()) : newName(old.schema(), wanted.name());
        return draft -> draft.renameView(old, name, namespace.isSchemaAtSource(name.schema()));
    }

    private StoredView.Query query(ViewCommand.CreateView create) {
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

    private static List<String> columns(List<String> given, List<String> ofQuery) {
        if (given.size() > ofQuery.size()) {
            throw new PgException(SqlState.SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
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

    private Optional<Name> existing(Name name, boolean ifExists, ViewCommand command) {
        String schema =
                name.schema().isEmpty() ? namespace.schemaOf(name.name(), path).orElse("") : name.schema();
        if (namespace.own().hasView(schema, name.name())) {
            return Optional.of(new Name(schema, name.name()));
        } else if (namespace.isAtSource(schema, name.name()) || RelationNamespace.isReservedSchema(schema)) {
            throw PgException.readOnly(command.tag());
        } else if (!ifExists) {
            throw Draft.noSuchView(name);
        }
        client.notice(SqlState.SUCCESSFUL_COMPLETION, Draft.noSuchView(name).getMessage() + ", skipping");
        return Optional.empty();
    }

    private String currentSchema() {
        return path.schemas().stream()
                .filter(schema -> schema.equals(SearchPath.TEMPORARY) || namespace.hasSchema(schema, path))
                .findFirst()
                .orElseThrow(() ->
                        new PgException(SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in"));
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

    private void requireNoSourceSchema(String name, ViewCommand command) {
        if (!namespace.own().hasSchema(name)
                && (namespace.isSchemaAtSource(name) || RelationNamespace.isReservedSchema(name))) {
            throw PgException.readOnly(command.tag());
        }
    }
}
