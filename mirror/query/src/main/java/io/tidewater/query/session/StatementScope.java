package io.tidewater.query.session;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import io.tidewater.base.Environment;
import io.tidewater.companion.TemporaryRelation;
import io.tidewater.dialect.CatalogFunction;
import io.tidewater.dialect.Execution;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.RowSignal;
import io.tidewater.dialect.TuningSettings;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.plan.RunScope;
import io.tidewater.query.setting.SettingChanges;
import io.tidewater.query.setting.SettingsRead;
import io.tidewater.query.setting.SourceSettings;
import io.tidewater.query.system.CatalogRows;
import io.tidewater.query.system.PolicyRows;
import io.tidewater.query.system.PrivilegeRows;
import io.tidewater.query.system.ReferenceRows;
import io.tidewater.query.system.RelationNamespace;
import io.tidewater.query.system.SearchPath;
import io.tidewater.query.system.StatusRows;
import io.tidewater.query.system.SystemRows;
import io.tidewater.query.system.WantedRows;
import io.tidewater.query.view.OwnState;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.access.Rights;
import io.tidewater.table.schema.SkippedPositions;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one statement sees besides mirrored rows: the system tables, and the functions that its session computes. */
final class StatementScope implements RunScope {
    private static final Duration SLEEP_STEP = Duration.ofMillis(5);

    private final Shared shared;
    private final Client client;
    private final Rights rights;

    /** With all of the mirror's own objects, which the plan's may lack. */
    private final Supplier<RelationNamespace> namespace;

    private final OwnState own;
    private final Supplier<SearchPath> searchPath;
    private final Supplier<List<TemporaryRelation>> temporaries;
    private final SessionReads reads;
    private final Map<Relation.Table, SystemRows> tables = new HashMap<>();
    private final SettingChanges changes;
    private final SettingsRead settingsRead;
    private @Nullable Snapshot snapshot;
    private List<Integer> reachedPids = List.of();

    /** @param snapshot null for a statement that is not expected to need a read */
    StatementScope(
            Shared shared,
            Client client,
            Rights rights,
            Supplier<RelationNamespace> namespace,
            OwnState own,
            Supplier<SearchPath> searchPath,
            Supplier<List<TemporaryRelation>> temporaries,
            @Nullable Snapshot snapshot,
            SessionReads reads) {
        this.shared = shared;
        this.client = client;
        this.rights = rights;
        this.namespace = Suppliers.memoize(namespace::get);
        this.own = own;
        this.searchPath = searchPath;
        this.temporaries = temporaries;
        this.snapshot = snapshot;
        this.reads = reads;
        changes = new SettingChanges(client.settings());
        settingsRead = new SettingsRead(client.settings());
    }

    void noteReached(List<Integer> pids) {
        reachedPids = pids;
    }

    OwnState own() {
        return own;
    }

    SettingChanges changes() {
        return changes;
    }

    SettingsRead settingsRead() {
        return settingsRead;
    }

    @Override
    public SessionSettings settings() {
        return client.settings();
    }

    @Override
    public long maxJavaRows() {
        return shared.router().maxJavaRows();
    }

    @Override
    public String database() {
        return client.database().equals("applied") ? "applied" : "live";
    }

    @Override
    public Snapshot snapshot() {
        if (snapshot == null) {
            snapshot = reads.read(Function.identity(), _ -> {}, false);
        }
        return snapshot;
    }

    @Override
    public @Nullable Snapshot snapshotIfRead() {
        return snapshot;
    }

    @Override
    public void moveOn() {
        reads.moveOn();
    }

    @Override
    public SystemRows rowsOf(Relation.Table table, WantedRows wanted) {
        SystemRows rows = tables.computeIfAbsent(table, this::fill);
        return rows != null ? rows : catalog().rows(table, wanted, this::snapshot);
    }

    private CatalogRows catalog() {
        return namespace.get().catalogRows(rights, searchPath(), DumpWarnings.isDump(client), temporaries.get());
    }

    private PolicyRows policies() {
        return catalog().policies(shared.users().names());
    }

    @Override
    public void supply(Relation.Table table, SystemRows rows) {
        tables.put(table, rows);
    }

    /** Null for a table that only describes the schema. */
    private @Nullable SystemRows fill(Relation.Table table) {
        var rows = new SystemRows(table);
        switch (table.name()) {
            case "status" -> StatusRows.status(shared.status().get(), rights.grants(), rows);
            case "nodes" -> StatusRows.nodes(shared.status().get(), rights.grants(), rows);
            case "sources" ->
                StatusRows.sources(
                        snapshot(),
                        shared.status().get(),
                        shared.context().environment().now(),
                        rights.grants(),
                        rows);
            case "shapes" -> shared.maintained().list(client, rows);
            case "indexes" -> StatusRows.indexes(snapshot(), rights, rows);
            case "views" -> StatusRows.views(namespace.get(), rights, rows);
            case "tables" -> StatusRows.tables(snapshot(), rights, rows);
            case "pg_stat_activity" ->
                shared.activity().listSessions(client, shared.users().names(), rows);
            case "statements" -> shared.activity().listCosts(client, rows);
            case "pg_settings" ->
                client.settings()
                        .all()
                        .forEach((name, value) -> rows.add().with("name", name).with("setting", value));
            case "pg_roles" ->
                new PrivilegeRows(namespace.get(), rights)
                        .addRoles(shared.users().names(), policies().roleOids(), rows);
            case "tidewater_sizes" -> catalog().addSizes(snapshot(), own, rows);
            case "pg_policy" -> policies().addByIds(rows);
            case "pg_policies" -> policies().addByNames(rows);
            case "pg_timezone_names" ->
                ReferenceRows.zones(
                        client.settings().state().zones(),
                        shared.context().environment().now(),
                        rows);
            default -> {
                return null;
            }
        }
        return rows;
    }

    /** @param runs false if the statement is only explained, so that its functions must do nothing */
    Execution execution(
            IntFunction<@Nullable String> parameters, Instant transactionStart, Instant statementStart, boolean runs) {
        return new Execution() {
            @Override
            public @Nullable String parameter(int index) {
                return parameters.apply(index);
            }

            @Override
            public long transactionTime() {
                return ChronoUnit.MICROS.between(Instant.EPOCH, transactionStart);
            }

            @Override
            public long statementTime() {
                return ChronoUnit.MICROS.between(Instant.EPOCH, statementStart);
            }

            @Override
            public @Nullable String call(String function, List<String> arguments) {
                Object result =
                        runs || !CatalogFunction.ACTING.contains(function) ? compute(function, arguments) : null;
                return result == null ? null : result.toString();
            }
        };
    }

    private @Nullable Object compute(String function, List<String> arguments) {
        SessionSettings settings = client.settings();
        return switch (function) {
            case "tidewater_position" -> snapshot().position().value();
            case "tidewater_commit_time" -> snapshot().commitTime().orElse(null);
            case "#replayed_bytes" ->
                snapshot().positionIn(0)
                        - SkippedPositions.of(snapshot().database()).shift();
            case "version" -> "PostgreSQL " + settings.get("server_version");
            case "current_database", "current_catalog" -> client.database();
            case "session_user" -> client.user();
            case "current_user", "current_role", "user" -> currentUser();
            case "current_schema" ->
                existing(searchPath().schemas()).stream().findFirst().orElse(null);
            case "current_schemas" ->
                SystemRows.arrayText(
                        isTrue(arguments.getFirst())
                                ? allSearched()
                                : existing(searchPath().schemas()));
            case "pg_my_temp_schema" ->
                temporaries.get().isEmpty() ? 0L : CatalogRows.schemaOid(TemporaryRelation.SCHEMA);
            case "current_setting" -> {
                if (arguments.size() > 2) {
                    TuningSettings.requireNotAmong(
                            arguments.getFirst(),
                            Splitter.on(',').omitEmptyStrings().splitToList(arguments.get(2)));
                }
                yield setting(
                        arguments.getFirst(), arguments.size() > 1 && isTrue(arguments.get(1)), arguments.size() > 2);
            }
            case "set_config" ->
                changes.add(
                        arguments.getFirst(),
                        isTrue(arguments.get(3)) ? null : arguments.get(1),
                        isTrue(arguments.get(2)));

            case "pg_sleep" -> sleep(Double.parseDouble(arguments.getFirst()));
            case "#user_types" -> catalog().typeDirectory();
            case "#partition_keys" -> catalog().partitionKeys();
            case "#user_functions" -> catalog().functionDirectory();
            case "#relation_id" ->
                catalog().relationId(arguments.getFirst(), arguments.getLast()).orElse(null);
            case "pg_backend_pid" -> client.processId();
            case "pg_cancel_backend" -> shared.activity().signal(client, Integer.parseInt(arguments.getFirst()), false);
            case "pg_terminate_backend" ->
                shared.activity().signal(client, Integer.parseInt(arguments.getFirst()), true);
            case RowSignal.REACHED ->
                SystemRows.arrayText(reachedPids.stream().map(String::valueOf).toList());
            case "pg_stat_statements_reset" -> {
                shared.activity().resetCosts(client);
                yield "";
            }
            default -> throw new IllegalArgumentException("Nothing computes the function " + function);
        };
    }

    private String currentUser() {
        settingsRead.note(SessionSettings.ROLE);
        String role = changes.asIfApplied(client.settings()::role);
        return role.equals(SessionSettings.NO_ROLE) ? client.user() : role;
    }

    private @Nullable String setting(String name, boolean missingOk, boolean ofSource) {
        if (name.equalsIgnoreCase(SessionReads.POSITION)) {
            return Long.toString(snapshot().position().value());
        }
        settingsRead.note(name);
        return changes.asIfApplied(() -> Optional.ofNullable(
                        ofSource
                                ? new SourceSettings(
                                                settings(),
                                                rights,
                                                searchPath(),
                                                namespace.get().database())
                                        .known(name, missingOk)
                                : settings().known(name, missingOk)))
                .orElse(null);
    }

    private String sleep(double seconds) {
        Environment environment = shared.context().environment();
        long start = environment.nanoTime();
        while (environment.nanoTime() - start < seconds * 1e9) {
            reads.checkWanted();
            environment.sleep(SLEEP_STEP);
        }
        return "";
    }

    private SearchPath searchPath() {
        return searchPath.get();
    }

    private List<String> allSearched() {
        Stream<String> temporary = temporaries.get().isEmpty() ? Stream.empty() : Stream.of(TemporaryRelation.SCHEMA);
        return Stream.concat(temporary, existing(searchPath().withImplicit()).stream())
                .toList();
    }

    private List<String> existing(List<String> schemas) {
        return schemas.stream()
                .filter(schema -> namespace.get().hasSchema(schema, searchPath()))
                .toList();
    }

    private static boolean isTrue(String text) {
        return text.startsWith("t");
    }

    @Override
    public boolean isOwner() {
        return rights.grants().owner();
    }
}
