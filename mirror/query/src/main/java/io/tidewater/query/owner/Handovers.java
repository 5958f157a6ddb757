package io.tidewater.query.owner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Lists;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.base.peer.CallKind;
import io.tidewater.base.peer.QueryPeer;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.base.peer.Standing;
import io.tidewater.query.owner.TenantLoads.Tenant;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Moves tenants to a node that starts and from one that stops. Their new owner loads them while the old one still answers. */
final class Handovers {
    private static final CallKind LIST_MINE = new CallKind(2, CallKind.Traffic.BULK);
    private static final CallKind LOAD = new CallKind(3, CallKind.Traffic.BULK);
    private static final int TENANTS_AT_ONCE = 256;
    private static final Duration LIST_PATIENCE = Duration.ofSeconds(10);
    private static final Duration LONGEST_TAKEOVER = Duration.ofMinutes(15);

    /** With the draining of its clients, that is within what a node is given to stop. The heirs then go on loading. */
    private static final Duration LONGEST_HANDOVER = Duration.ofSeconds(3);

    private final ThisNode self;
    private final QueryPeers peers;
    private final Supplier<Set<TenantColumns.ColumnId>> columns;
    private final TenantLoads loads;
    private final Environment environment;

    /** @param columns those by which tenants are divided */
    Handovers(
            ThisNode self,
            QueryPeers peers,
            Supplier<Set<TenantColumns.ColumnId>> columns,
            TenantLoads loads,
            Environment environment) {
        this.self = self;
        this.peers = peers;
        this.columns = columns;
        this.loads = loads;
        this.environment = environment;
        peers.offer(LIST_MINE, environment.io(), call -> {
            String caller = new String(call.request(), UTF_8);
            return Json.bytes(heldFor(caller));
        });
        peers.offer(LOAD, environment.io(), call -> Json.bytes(loads.load(parse(call.request()))));
    }

    /** Loads what the peers hold of this node's tenants, and raises its share as it goes. Returns when that is whole. */
    void takeOver() {
        long start = environment.nanoTime();
        try {
            for (List<Tenant> next : Lists.partition(heldByPeers(), TENANTS_AT_ONCE)) {
                self.takeShare(next.getFirst().hash().step());
                if (!loads.load(next) || environment.nanoTime() - start > LONGEST_TAKEOVER.toNanos()) {
                    break;
                }
            }
        } finally {
            self.takeShare(Standing.WHOLE_SHARE);
        }
    }

    /** Has the next owner of each of this node's tenants load it. */
    void handOver() {
        List<QueryPeer> heirs =
                peers.serving().stream().filter(peer -> !Reserve.isAside(peer)).toList();
        if (!heirs.isEmpty()) {
            awaitAll(
                    heldFor(self.name()).stream()
                            .collect(groupingBy(tenant -> heirOf(tenant.hash(), heirs)))
                            .entrySet()
                            .stream()
                            .map(share -> share.getKey().call(LOAD, Json.bytes(share.getValue())))
                            .toList(),
                    LONGEST_HANDOVER);
        }
    }

    private static QueryPeer heirOf(TenantHash tenant, List<QueryPeer> heirs) {
        return heirs.stream()
                .max(Comparator.comparingLong(heir -> tenant.claimOf(heir.name())))
                .orElseThrow();
    }

    private List<Tenant> heldByPeers() {
        List<CompletableFuture<byte[]>> lists = peers.connected().stream()
                .map(peer -> peer.call(LIST_MINE, self.name().getBytes(UTF_8)))
                .toList();
        awaitAll(lists, LIST_PATIENCE);
        return lists.stream()
                .flatMap(list -> list.isCompletedExceptionally() ? Stream.empty() : parse(list.join()).stream())
                .distinct()
                .sorted(Comparator.comparingInt(tenant -> tenant.hash().step()))
                .toList();
    }

    /** The tenants in this node's caches that the named one owns when it serves. */
    private List<Tenant> heldFor(String node) {
        List<String> rivals = self.withServing(peers);
        return columns.get().stream()
                .flatMap(column -> loads.of(column).held().stream().map(value -> new Tenant(column, value)))
                .filter(tenant -> tenant.hash().rankOf(node, rivals) == 0)
                .toList();
    }

    private void awaitAll(List<CompletableFuture<byte[]>> calls, Duration patience) {
        environment.await(CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)), patience);
        calls.forEach(call -> call.cancel(false));
    }

    private static List<Tenant> parse(byte[] message) {
        return List.of(Json.parse(message, Tenant[].class));
    }
}
