package io.tidewater.query.system;

import com.google.common.base.Ascii;
import io.tidewater.base.ClusterStatus;
import io.tidewater.base.SourceStatus;
import io.tidewater.base.Work;
import io.tidewater.dialect.Translator;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.query.view.StoredView;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.Rights;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.SkippedPositions;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;

/** Fills the tables of the schema {@code tidewater}. */
public final class StatusRows {
    private StatusRows() {}

    public static void status(ClusterStatus status, Grants grants, SystemRows out) {
        out.add()
                .with("healthy", status.healthy())
                .with("problems", shown(status.problems(), grants))
                .with("source_position", status.sourcePosition())
                .with("captured_position", status.capturedPosition())
                .with("live_position", status.livePosition())
                .with("applied_position", status.appliedPosition())
                .with("lag_seconds", status.lagSeconds())
                .with("source_backlog_bytes", status.sourceBacklogBytes())
                .with("pending_rows", status.pendingRows())
                .with("store_objects", status.storeObjects())
                .with("store_bytes", status.storeBytes())
                .with("apply_paused", status.applyPaused());
    }

    public static void nodes(ClusterStatus status, Grants grants, SystemRows out) {
        for (ClusterStatus.NodeStatus node : status.nodes()) {
            out.add()
                    .with("name", node.name())
                    .with("role", node.role())
                    .with("up", node.up())
                    .with("serving", node.serving())
                    .with("leader", node.leader())
                    .with("host", node.host())
                    .with("port", node.port())
                    .with("pid", node.pid())
                    .with("problems", shown(node.problems(), grants));
        }
    }

    /** Positions and lags are those of the read, so they are right while capture is down. */
    public static void sources(Snapshot snapshot, ClusterStatus status, Instant now, Grants grants, SystemRows out) {
        if (snapshot.sources().isEmpty()) {
            Double lag = status.lagSeconds();
            source(snapshot, SourceScope.FIRST, out)
                    .with("state", lag == null ? "copying" : SourceStatus.stateAt(lag))
                    .with("lag_seconds", lag)
                    .with("backlog_bytes", status.sourceBacklogBytes())
                    .with("problems", shown(status.problems(), grants));
        }
        for (SourceMark mark : snapshot.sources()) {
            Optional<SourceStatus> reported = status.sources().stream()
                    .filter(it -> it.name().equals(mark.source().name()))
                    .findAny();
            double lag = Math.max(0, Duration.between(mark.freshAsOf(), now).toMillis() / 1e3);
            boolean isCopying = mark.position() == 0
                    || reported.filter(it -> it.state().equals("copying")).isPresent();
            source(snapshot, mark.source(), out)
                    .with("state", isCopying ? "copying" : SourceStatus.stateAt(lag))
                    .with("lag_seconds", mark.freshAsOfMicros() == 0 ? null : lag)
                    .with(
                            "backlog_bytes",
                            reported.map(SourceStatus::backlogBytes).orElse(null))
                    .with("problems", shown(reported.map(SourceStatus::problems).orElse(List.of()), grants));
        }
    }

    private static SystemRows source(Snapshot snapshot, SourceScope source, SystemRows out) {
        long position = snapshot.positionIn(source.number());
        long address = Math.max(
                0,
                position
                        - SkippedPositions.ofSource(snapshot.database(), source.number())
                                .shift());
        return out.add()
                .with("name", source.name())
                .with("position", position)
                .with("log_address", "%X/%X".formatted(address >>> 32, address & 0xFFFFFFFFL));
    }

    /** A problem may name any table, and quote its values. */
    private static List<String> shown(List<String> problems, Grants grants) {
        return grants.owner() || problems.isEmpty()
                ? problems
                : List.of("There is a problem that only the owner may read.");
    }

    public static void indexes(Snapshot snapshot, Rights rights, SystemRows out) {
        for (TableSchema table : snapshot.tables()) {
            snapshot.target(table.id())
                    .filter(_ -> rights.allows(table, Rights.Use.WHOLE))
                    .ifPresent(target -> target.indexes().values().stream()
                            .filter(index -> index.definition().fits(table))
                            .forEach(index -> index(table, target, index, out)));
        }
    }

    private static void index(TableSchema table, TableState target, TableIndex index, SystemRows out) {
        int columnId = index.definition().columnId();
        out.add()
                .with("schema", table.namespace())
                .with("table_name", table.name())
                .with(
                        "column_name",
                        table.columns().get(table.indexOf(columnId)).name())
                .with(
                        "included",
                        index.definition().heldColumns(table).stream()
                                .filter(column -> column.id() != columnId
                                        && column.id() != TableSchema.ROW_ID.id()
                                        && !column.isUnshared())
                                .map(Column::name)
                                .toList())
                .with("origin", Ascii.toLowerCase(index.definition().origin().name()))
                .with("covered_rows", index.liveRows(target))
                .with("target_rows", target.liveRows())
                .with("runs", index.runs().size())
                .with("bytes", index.bytes())
                .with("by_parent", index.definition().isChild())
                .with(
                        "ordered_by",
                        index.definition().orderColumnId().stream()
                                .filter(id -> id != columnId)
                                .mapToObj(id -> table.column(id).orElseThrow().name())
                                .findFirst()
                                .orElse(null));
    }

    public static void views(RelationNamespace namespace, Rights rights, SystemRows out) {
        for (StoredView view : namespace.own().views(rights.grants())) {
            out.add()
                    .with("schema", view.name().schema())
                    .with("name", view.name().name())
                    .with("id", view.id())
                    .with(
                            "problem",
                            Work.briefly(() -> namespace.own().problem(view, rights))
                                    .orElse(null));
        }
        MirroredViews views = namespace.views();
        for (SourceView view : views.all()) {
            if (views.isGranted(view, rights)) {
                out.add()
                        .with("schema", view.heading().namespace())
                        .with("name", view.heading().name())
                        .with("id", view.id())
                        .with(
                                "restriction",
                                views.restriction(view, rights.access()).orElse(null))
                        .with(
                                "problem",
                                Work.briefly(() -> problem(namespace, view.heading(), rights))
                                        .orElse(null));
            }
        }
    }

    private static Optional<String> problem(RelationNamespace namespace, SourceView.Heading view, Rights rights) {
        try {
            String sql = "SELECT count(*) FROM %s.%s"
                    .formatted(Quoting.identifier(view.namespace()), Quoting.identifier(view.name()));
            var _ = Translator.translate(
                    sql, List.of(), ZoneOffset.UTC, namespace.guardedCatalog("", SearchPath.EMPTY, rights, true));
            return Optional.empty();
        } catch (PgException e) {
            return Optional.ofNullable(e.getMessage());
        }
    }

    public static void tables(Snapshot snapshot, Rights rights, SystemRows out) {
        for (TableSchema table : snapshot.tables()) {
            Rights.Target target = Rights.Target.of(table);
            boolean mayCount = rights.allows(target, Rights.Use.WHOLE) || rights.allows(target, Rights.Use.FEED);
            if (!mayCount && !rights.allows(target, Rights.Use.QUERY)) {
                continue;
            }
            Snapshot.TableSummary summary = snapshot.summary(table.id());
            out.add()
                    .with("schema", table.namespace())
                    .with("name", table.name())
                    .with("id", table.id())
                    .with("first_id", Grants.firstId(table))
                    .with("restriction", rights.restriction(target).orElse(null))
                    .with("target_files", mayCount ? summary.targetFiles() : null)
                    .with("target_rows", mayCount ? summary.targetRows() : null)
                    .with("target_bytes", mayCount ? summary.targetBytes() : null)
                    .with("pending_rows", mayCount ? summary.pendingRows() : null)
                    .with("oldest_position", summary.feedAfter().value() + 1);
        }
    }
}
