package io.tidewater.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import io.tidewater.apply.ApplyOptions;
import io.tidewater.apply.ApplyWorker;
import io.tidewater.apply.Duty;
import io.tidewater.base.Position;
import io.tidewater.base.UserError;
import io.tidewater.capture.Capture;
import io.tidewater.capture.ChangeSink;
import io.tidewater.capture.ChangeSource;
import io.tidewater.capture.SourceList;
import io.tidewater.follow.Database;
import io.tidewater.follow.FollowerOptions;
import io.tidewater.follow.MirrorFollower;
import io.tidewater.log.Entry;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.ExactReader;
import io.tidewater.scan.snapshot.ShardReader;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.simulation.check.Analysts;
import io.tidewater.simulation.check.Promise;
import io.tidewater.simulation.model.Source;
import io.tidewater.simulation.model.Table;
import io.tidewater.simulation.model.Traffic;
import io.tidewater.simulation.world.Host;
import io.tidewater.simulation.world.Network;
import io.tidewater.simulation.world.Scheduler;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.shard.StoredShards;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.source.TableRenaming;
import io.tidewater.table.state.VersionReader;
import io.tidewater.testkit.MemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * One seeded run with three sources, two capture nodes that the store elects, and faults. One source is added and another removed under
 * traffic. Every read must show an exact prefix of each source, and a source that is down must hold up no other.
 */
final class SourcesSimulation {
    private static final Duration TICK = Duration.ofMillis(100);
    private static final Duration TRAFFIC = Duration.ofSeconds(40);
    private static final Duration FRESH = Duration.ofSeconds(60);

    /** @param innerReads of a source's commit that ends no batch
     * @param sharedColumns of several shards, that were read with rows
     */
    record Outcome(long reads, long innerReads, long epochs, long resumes, long sharedColumns) {}

    private final class Member {
        final SourceScope scope;
        final Source source;
        final Traffic traffic;
        long downUntil;
        long seen;

        Member(SourceScope scope) {
            this.scope = scope;
            source = new Source("model " + scope.name());
            traffic = new Traffic(source, random, scope.firstId() - 1, scope.isShard());
        }
    }

    private final RandomGenerator random;
    private final RunPlan plan;
    private final Scheduler scheduler = new Scheduler();
    private final MemoryStore bucket = new MemoryStore();
    private final Network network;
    private final Host clock;
    private final List<Member> members;
    private final List<String> wanted = new ArrayList<>(List.of("second"));
    private final List<String> unwanted = new ArrayList<>();
    private final Map<String, Host> hosts = new TreeMap<>();
    private final UnitedChecks united = new UnitedChecks();
    private long reads;
    private long innerReads;
    private long resumes;

    private SourcesSimulation(long seed, boolean areShards) {
        random = new SplittableRandom(seed);
        plan = RunPlan.draw(random);
        network = new Network(scheduler, bucket, random, Duration.ofSeconds(8));
        clock = new Host("clock", scheduler, random, false);
        members = Stream.of(
                        areShards ? SourceScope.shard(0, "one") : SourceScope.FIRST,
                        new SourceScope(1, "second", areShards),
                        new SourceScope(2, "third", areShards))
                .map(Member::new)
                .toList();
    }

    static Outcome run(long seed, boolean areShards) {
        var simulation = new SourcesSimulation(seed, areShards);
        long[] epochs = new long[1];
        try {
            simulation.scheduler.run(simulation.clock, () -> epochs[0] = simulation.play());
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("Seed %d: %s%n%s".formatted(seed, e, simulation.plan), e);
        }
        return new Outcome(
                simulation.reads,
                simulation.innerReads,
                epochs[0],
                simulation.resumes,
                simulation.united.sharedColumns());
    }

    private long play() {
        network.setShares(plan.faultShare() / 2, plan.stallShare() / 2);
        List.of("capture1", "capture2", "apply").forEach(this::start);
        while (scheduler.nanos() < TRAFFIC.toNanos()) {
            pick(members).traffic.step();
            if (random.nextInt(40) == 0) {
                strike();
            }
            if (random.nextInt(40) == 0) {
                read();
            }
            if (wanted.size() == 1 && scheduler.nanos() > TRAFFIC.toNanos() / 3) {
                wanted.add("third");
                restartCapture();
            }
            network.deliverLate(0.02);
            clock.sleep(TICK);
        }
        network.heal();
        clock.sleep(Duration.ofNanos(network.troubledUntil() - scheduler.nanos()));
        network.deliverLate(1);

        Member down = pick(members);
        down.downUntil = Long.MAX_VALUE;
        members.forEach(member -> member.traffic.step());
        members.forEach(member -> member.traffic.commitAll());
        restartCapture();
        awaitServed(members.stream().filter(member -> !member.equals(down)).toList());
        down.downUntil = 0;
        awaitServed(members);
        awaitUnited();
        unwanted.add(wanted.removeFirst());
        restartCapture();
        members.getFirst().source.commit(List.of());
        awaitServed(List.of(members.getFirst(), members.getLast()));
        awaitUnited();
        assertThat(read().sources()).extracting(SourceMark::source).doesNotContain(members.get(1).scope);
        return head().epoch().value();
    }

    private boolean areShards() {
        return members.getFirst().scope.isShard();
    }

    /** Whatever the shards have been through, all that they now have alike becomes readable. */
    private void awaitUnited() {
        long deadline = scheduler.nanos() + FRESH.toNanos();
        while (areShards()) {
            Snapshot live = read();
            Optional<String> lack = live.sources().size() > wanted.size() + 1
                    ? Optional.of("a shard has not left")
                    : UnitedChecks.stillClosed(live, modelsAt(live));
            if (lack.isEmpty()) {
                return;
            }
            Promise.FRESH.require(scheduler.nanos() < deadline, "%s", lack.get());
            clock.sleep(Duration.ofSeconds(2));
        }
    }

    /** A shard that is leaving has no tables after its last commit. */
    private Map<SourceScope, Collection<Table>> modelsAt(Snapshot snapshot) {
        return snapshot.sources().stream()
                .collect(ImmutableMap.toImmutableMap(
                        SourceMark::source,
                        mark -> members.get(mark.source().number())
                                .source
                                .at(mark.position())
                                .map(TreePMap::values)
                                .orElse(List.of())));
    }

    private void strike() {
        String name = pick(List.copyOf(hosts.keySet()));
        switch (random.nextInt(5)) {
            case 0 -> start(name);
            case 1 -> hosts.get(name).cutOff(network.stall());
            case 2 -> hosts.get(name).freeze(network.stall());
            default ->
                pick(members).downUntil = scheduler.nanos() + network.stall().toNanos();
        }
    }

    private void restartCapture() {
        List.of("capture1", "capture2").forEach(this::start);
    }

    private void start(String name) {
        var host = new Host(name, scheduler, random, true);
        Optional.ofNullable(hosts.put(name, host)).ifPresent(Host::kill);
        if (name.equals("apply")) {
            runApply(host, network.connect(host));
        } else {
            runCapture(host, network.connect(host));
        }
    }

    private void runCapture(Host host, ObjectStore store) {
        List<String> names = List.copyOf(wanted);
        List<String> removed = List.copyOf(unwanted);
        var list = new SourceList() {
            @Override
            public List<String> wanted() {
                return names;
            }

            @Override
            public List<String> unwanted() {
                return removed;
            }

            @Override
            public List<String> shards() {
                return areShards()
                        ? Stream.concat(Stream.of("one"), names.stream()).toList()
                        : List.of();
            }

            @Override
            public StoredShards storedShards() {
                return new ShardReader(host, store, RunPlan.MIRROR, 1 << 20);
            }

            @Override
            public ChangeSource open(SourceScope source) {
                return new Unsteady(members.get(source.number()), host);
            }

            @Override
            public List<Integer> tablesAt(Position position) {
                return new ExactReader(host, store, RunPlan.MIRROR, 1 << 20)
                        .withPartialCopiesAt(position).tables().stream()
                                .map(TableSchema::id)
                                .toList();
            }
        };
        var capture =
                new Capture(host, store, RunPlan.MIRROR, list.open(SourceScope.FIRST), list, plan.capture(), () -> 0);
        host.loop(() -> {
            capture.step();
            assertThat(capture.report().problems()).noneMatch(problem -> problem.contains("Capture failed"));
            return Duration.ZERO;
        });
    }

    private void runApply(Host host, ObjectStore store) {
        Duration kept = Duration.ofHours(1);
        var worker = new ApplyWorker(
                host, store, new ApplyOptions(host.name(), RunPlan.MIRROR, plan.interval(), kept, kept, plan.limits()));
        for (Duty duty : Duty.values()) {
            host.loop(() -> {
                try {
                    return worker.step(duty);
                } catch (StoreException _) {
                    return TICK;
                }
            });
        }
    }

    private Entry head() {
        return Metalog.chain(bucket, clock, RunPlan.MIRROR).head().orElseThrow();
    }

    private void awaitServed(List<Member> some) {
        long deadline = scheduler.nanos() + FRESH.toNanos();
        for (Snapshot now = read(); ; now = read()) {
            Snapshot snapshot = now;
            if (some.stream().allMatch(it -> snapshot.positionIn(it.scope.number()) == it.source.position())) {
                return;
            }
            Promise.FRESH.require(scheduler.nanos() < deadline, "live views stay at %s", snapshot.sources());
            clock.sleep(Duration.ofSeconds(2));
        }
    }

    /** Checks both databases, and one commit of each source that apply has not reached. Returns what {@code live} shows. */
    private Snapshot read() {
        var node = new MirrorFollower(clock, bucket, RunPlan.MIRROR, FollowerOptions.inMemory(1 << 26, FRESH));
        node.step();
        Snapshot applied = node.latest(Database.APPLIED).orElseThrow();
        Snapshot live = node.latest(Database.LIVE).orElseThrow();
        check(applied);
        check(live);
        for (SourceMark mark : live.sources()) {
            Member member = members.get(mark.source().number());
            Promise.FRESH.require(mark.position() >= member.seen, "%s moves back", member.scope);
            member.seen = mark.position();
            if (!unwanted.contains(member.scope.name())) {
                checkInnerCommit(member);
            }
        }
        reads++;
        return live;
    }

    private void check(Snapshot snapshot) {
        if (areShards()) {
            united.check(snapshot, modelsAt(snapshot));
            return;
        }
        List<TableSchema> expected = new ArrayList<>();
        for (SourceMark mark : snapshot.sources()) {
            Member member = members.get(mark.source().number());
            for (Table table : member.source.at(mark.position()).orElseThrow().values()) {
                expected.add(
                        member.scope.isFirst()
                                ? table.schema()
                                : new TableRenaming(member.scope).inMirror(table.schema()));
                check(snapshot, table);
            }
        }
        Promise.requireSameRows(snapshot.tables(), expected, "the catalog at " + snapshot.sources());
    }

    private void checkInnerCommit(Member member) {
        int number = member.scope.number();
        long compacted = new VersionReader(clock, bucket, RunPlan.MIRROR)
                .poll()
                .compacted()
                .head()
                .positionIn(number);
        var reader = new ExactReader(clock, bucket, RunPlan.MIRROR, 1 << 24, member.scope);
        long published = MetalogEntry.decode(head().payload()).head().positionIn(number);
        Promise.DURABLE.require(
                member.source.released() <= published, "%s has dropped log that the metalog lacks", member.scope);
        if (published > compacted) {
            long asked = random.nextLong(compacted, published) + 1;
            long commit = LongStream.iterate(asked, it -> it - 1)
                    .filter(it -> member.source.at(it).isPresent())
                    .findFirst()
                    .orElseThrow();
            Snapshot snapshot = reader.at(new Position(asked), Duration.ZERO).orElseThrow();
            Collection<Table> tables = member.source.at(commit).orElseThrow().values();
            Promise.requireSameRows(
                    snapshot.tables(), tables.stream().map(Table::schema).toList(), "the catalog of " + member.scope);
            for (Table table : tables) {
                if (areShards()) {
                    Promise.requireSameRows(
                            scan(snapshot, table.schema(), false, table.schema().columns()),
                            table.values(),
                            "a table of " + member.scope);
                    // The audit reads the shard's own feed. Each row has come by an entry there.
                    List<Column> key = table.schema().keyColumns();
                    assertThat(scan(snapshot, table.schema(), true, key))
                            .containsAll(scan(snapshot, table.schema(), false, key));
                } else {
                    check(snapshot, table);
                }
            }
            innerReads += asked < published ? 1 : 0;
        }
    }

    /** The rows, and each change once, in the source's order. */
    private static void check(Snapshot snapshot, Table table) {
        TableSchema schema = table.schema();
        String what = "%s at %s".formatted(schema.name(), snapshot.sources());
        Promise.requireSameRows(scan(snapshot, schema, false, schema.columns()), table.values(), what);
        List<List<Optional<Value>>> feed = new ArrayList<>(scan(
                snapshot,
                schema,
                true,
                List.of(ChangeColumns.POSITION, ChangeColumns.SEQUENCE, ChangeColumns.OPERATION)));
        feed.sort(Comparator.<List<Optional<Value>>>comparingLong(row -> number(row, 0))
                .thenComparingLong(row -> number(row, 1)));
        assertThat(Lists.transform(
                        feed,
                        row -> number(row, 1)
                                + new String(ValueOrder.bytes(row.get(2).orElseThrow()), UTF_8)))
                .as("the feed of " + what)
                .isEqualTo(Lists.transform(table.feed(), event -> event.sequence() + event.operation()));
    }

    private static long number(List<Optional<Value>> row, int column) {
        return ValueOrder.number(row.get(column).orElseThrow());
    }

    private static List<List<Optional<Value>>> scan(
            Snapshot snapshot, TableSchema table, boolean feed, List<Column> columns) {
        var request =
                new ScanRequest(table.id(), feed, Lists.transform(columns, Column::id), Filter.TRUE, null, List.of());
        return Analysts.rowsOf(
                snapshot.scan(List.of(request), Cancellation.NONE).getFirst());
    }

    private <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    /** While its database is down, a call fails or hangs. */
    private final class Unsteady implements ChangeSource {
        private final Member member;
        private final Host host;
        private ChangeSource log;

        Unsteady(Member member, Host host) {
            this.member = member;
            this.host = host;
            log = member.source.elect(host);
        }

        private void reach() {
            if (scheduler.nanos() < member.downUntil && random.nextBoolean()) {
                throw new UserError("The database is down.");
            }
            while (scheduler.nanos() < member.downUntil) {
                host.sleep(Duration.ofSeconds(1));
            }
        }

        @Override
        public void resume(Optional<SourceCursor> published) {
            reach();
            resumes++;
            log = member.source.elect(host);
            log.resume(published);
        }

        @Override
        public boolean read(ChangeSink sink, Duration patience) {
            reach();
            return log.read(sink, patience);
        }

        @Override
        public boolean stillLeads() {
            return log.stillLeads();
        }

        @Override
        public void publishing(SourceCursor cursor) {
            reach();
        }

        @Override
        public void published(SourceCursor cursor) {
            log.published(cursor);
        }

        @Override
        public void pendingRows(long rows, Position through) {
            log.pendingRows(rows, through);
        }
    }
}
