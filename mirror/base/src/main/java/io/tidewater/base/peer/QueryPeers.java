package io.tidewater.base.peer;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** The other query nodes. What it says of them may be out of date, so it must only ever choose who does some work. */
public interface QueryPeers {
    /** Those of a cluster's only query node. */
    QueryPeers NONE = new QueryPeers() {
        @Override
        public List<QueryPeer> connected() {
            return List.of();
        }

        @Override
        public void offer(CallKind kind, Executor threads, Function<IncomingCall, byte[]> handler) {}
    };

    /** By name, whatever their health, with those that this node's file does not list. It is one list until it changes. */
    List<QueryPeer> connected();

    /** All that this node's file lists or that it has learnt of since, whether they answer or not. */
    default List<PeerAddress> known() {
        return List.of();
    }

    /** Those that are worth giving work now. */
    default List<QueryPeer> serving() {
        return connected().stream().filter(QueryPeer::takesWork).toList();
    }

    /** Answers the peers' calls of one kind from now on. What the handler or the executor throws fails that call alone. */
    void offer(CallKind kind, Executor threads, Function<IncomingCall, byte[]> handler);
}
