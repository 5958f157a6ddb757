package io.tidewater.postgres;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidewater.base.FurtherSourceSettings;
import io.tidewater.base.NodeContext;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Position;
import io.tidewater.base.Role;
import io.tidewater.base.UserError;
import io.tidewater.capture.ChangeSource;
import io.tidewater.capture.SourceList;
import io.tidewater.objects.Listing;
import io.tidewater.objects.StoreException;
import io.tidewater.scan.snapshot.ExactReader;
import io.tidewater.scan.snapshot.ShardReader;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.shard.StoredShards;
import io.tidewater.table.source.SourceScope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The further sources of a capture node. Each has a {@link PostgresSource} of its own, which takes itself for the mirror's only one. */
final class FurtherDatabases implements SourceList {
    private static final Logger LOG = LoggerFactory.getLogger(FurtherDatabases.class);
    private static final long CACHE_BYTES = 16 << 20;

    private final NodeContext context;
    private final WatchedStore store;
    private final Map<String, PostgresSource> opened = new ConcurrentSkipListMap<>();

    FurtherDatabases(NodeContext context, WatchedStore store) {
        this.context = context;
        this.store = store;
    }

    /** By name. */
    Map<String, PostgresSource> opened() {
        return opened;
    }

    @Override
    public List<String> wanted() {
        return context.config().furtherSources();
    }

    @Override
    public List<String> shards() {
        return context.config().shards();
    }

    @Override
    public StoredShards storedShards() {
        return new ShardReader(context.environment(), store, context.config().id(), CACHE_BYTES);
    }

    @Override
    public List<String> unwanted() {
        return List.copyOf(
                Maps.filterValues(FurtherSourceSettings.among(context.config().settings()), String::isEmpty)
                        .keySet());
    }

    @Override
    public ChangeSource open(SourceScope scope) {
        NodeSpec self = context.self();
        try {
            Files.createDirectories(folderOf(scope));
        } catch (IOException e) {
            throw new UserError("Cannot use the folder %s: %s".formatted(folderOf(scope), e.getMessage()), e);
        }
        var source = new PostgresSource(
                new NodeContext(
                        context.config().forSource(scope.name()),
                        new NodeSpec(self.name(), self.role(), self.host(), self.port(), folderOf(scope)),
                        context.acceptDataLoss(),
                        context.environment()),
                store,
                scope);
        source.witnesses().start();
        opened.put(scope.name(), source);
        return source;
    }

    private Path folderOf(SourceScope scope) {
        return context.self().dataDir().resolve("sources").resolve(Integer.toString(scope.number()));
    }

    @Override
    public List<Integer> tablesAt(Position position) {
        return new ExactReader(context.environment(), store, context.config().id(), CACHE_BYTES)
                .withPartialCopiesAt(position).tables().stream()
                        .map(TableSchema::id)
                        .toList();
    }

    @Override
    public void forget(SourceScope scope) {
        try {
            if (Files.exists(folderOf(scope))) {
                MoreFiles.deleteRecursively(folderOf(scope), RecursiveDeleteOption.ALLOW_INSECURE);
            }
            new Listing(context.environment(), store, new SourceFolder(store, scope).prefix(), ".+")
                    .all()
                    .forEach(store::delete);
        } catch (IOException | StoreException e) {
            LOG.warn("Some of capture's notes on {} stay behind: {}", scope, e.toString());
        }
    }

    @Override
    public boolean hasRivals() {
        return context.listedNow().get().stream()
                        .filter(node -> node.role() == Role.CAPTURE)
                        .count()
                > 1;
    }
}
