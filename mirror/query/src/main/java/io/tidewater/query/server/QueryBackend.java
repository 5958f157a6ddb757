package io.tidewater.query.server;

import io.tidewater.base.ClusterStatus;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.companion.Companion;
import io.tidewater.engine.Failures;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.admission.SharedPlaces;
import io.tidewater.engine.duckdb.CLibrary;
import io.tidewater.follow.Database;
import io.tidewater.follow.Mirror;
import io.tidewater.follow.ReadOptions;
import io.tidewater.maintained.MaintainedQueries;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.ClientEncoding;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.pgsql.settings.SettingDefinition;
import io.tidewater.pgwire.server.Backend;
import io.tidewater.pgwire.server.Client;
import io.tidewater.pgwire.server.ScramVerifier;
import io.tidewater.pgwire.server.Session;
import io.tidewater.query.access.Users;
import io.tidewater.query.activity.Activity;
import io.tidewater.query.forward.Forwarder;
import io.tidewater.query.forward.PeerPlans;
import io.tidewater.query.forward.PeerRuns;
import io.tidewater.query.owner.Division;
import io.tidewater.query.owner.OwnTenants;
import io.tidewater.query.owner.Owners;
import io.tidewater.query.owner.Relief;
import io.tidewater.query.owner.ThisNode;
import io.tidewater.query.plan.Translations;
import io.tidewater.query.route.MaintainedAnswers;
import io.tidewater.query.route.Router;
import io.tidewater.query.session.QueryMeters;
import io.tidewater.query.session.QuerySession;
import io.tidewater.query.session.SessionReads;
import io.tidewater.query.session.Shared;
import io.tidewater.query.spread.Spreading;
import io.tidewater.query.table.TableFiles;
import io.tidewater.query.warm.Workload;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.SourceServer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Serves the databases {@code live} and {@code applied}. */
public final class QueryBackend implements Backend, AutoCloseable {
    private final Shared shared;
    private final ThisNode asOwner;
    private final OwnTenants ownTenants;

    public QueryBackend(
            NodeContext context,
            Mirror mirror,
            QueryEngine engine,
            MaintainedQueries shapes,
            Users users,
            QueryPeers peers,
            Supplier<ClusterStatus> status) {
        var maintained = new MaintainedAnswers(context, shapes, engine);
        CLibrary.expectThreads(Math.toIntExact(context.get(Settings.QUERY_MAX_CONNECTIONS)));
        var relief = new Relief(peers, context.environment()::nanoTime);
        var router = new Router(context, engine, maintained, new Spreading(context, engine, peers, relief));
        var translations = new Translations(context.metrics());
        var division = new Division(context, () -> mirror.latest(Database.LIVE));
        var activity = new Activity(context, peers);
        var runs = new PeerRuns(
                context,
                mirror,
                router,
                new PeerPlans(engine, translations, users.access(), users.views()::current),
                activity);
        asOwner = new ThisNode(context.self().name(), runs::answer, engine::queued, sessionThreads(), peers);
        asOwner.offer(peers, Spreading.SHARE, runs::answerShare);
        var owners = new Owners(asOwner, peers, relief, context.environment());
        ownTenants = new OwnTenants(context, asOwner, peers, owners, division, mirror::own);
        shared = new Shared(
                context,
                mirror,
                engine,
                router,
                new Forwarder(context, peers, asOwner, owners, division, engine, maintained),
                maintained,
                new Companion(context),
                new SharedPlaces(
                        Math.toIntExact(context.get(Settings.COMPANION_STATEMENTS)), context.environment()::nanoTime),
                users,
                new TableFiles(context, users.bucket(), users.views()),
                peers,
                status,
                translations,
                activity,
                new Workload(context.environment()),
                new QueryMeters(context.environment(), context.metrics()));
        context.metrics()
                .watch("connections", "Clients' connections.", shared.activity().sessions()::count);
    }

    public static ThreadFactory sessionThreads() {
        return new SessionThreads();
    }

    @Override
    public Optional<ScramVerifier> verifier(String user) {
        return shared.users().verifier(user);
    }

    @Override
    public Session open(Client client) {
        Database database = switch (client.database()) {
            case "live" -> Database.LIVE;
            case "applied" -> Database.APPLIED;
            case String name when sourceDatabase().equals(Optional.of(name)) -> Database.LIVE;
            default ->
                throw new PgException(
                                SqlState.INVALID_CATALOG_NAME, "database \"" + client.database() + "\" does not exist")
                        .withHint(
                                "Connect to live or applied, or by the name of the PostgreSQL database that is mirrored.");
        };
        return new QuerySession(shared, client, database);
    }

    /** A node that has just started must read it first. */
    private Optional<String> sourceDatabase() {
        try {
            Snapshot snapshot = shared.mirror()
                    .latest(Database.LIVE)
                    .orElseGet(() -> shared.mirror()
                            .begin(Database.LIVE, ReadOptions.DEFAULT)
                            .snapshot());
            return SourceServer.of(snapshot.database()).database();
        } catch (ReadException e) {
            throw Failures.of(e);
        }
    }

    @Override
    public List<SettingDefinition> settings() {
        return Stream.of(
                        Convention.DEFINITIONS,
                        SessionReads.SETTINGS,
                        List.of(ClientEncoding.SETTING),
                        Router.settings(shared.context()))
                .flatMap(List::stream)
                .toList();
    }

    public OwnTenants ownTenants() {
        return ownTenants;
    }

    public ThisNode asOwner() {
        return asOwner;
    }

    @Override
    public void close() {
        asOwner.close();
        shared.companion().close();
    }

    public Activity activity() {
        return shared.activity();
    }

    public Workload workload() {
        return shared.workload();
    }
}
