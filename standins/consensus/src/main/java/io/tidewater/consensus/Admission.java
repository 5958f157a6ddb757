package io.tidewater.consensus;

import static io.tidewater.consensus.PeerChannels.await;

import com.google.common.collect.Comparators;
import io.tidewater.base.Json;
import io.tidewater.base.NodeSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * The rule for old and empty disks. A disk restored from a copy looks like any other, so every member that starts
 * assumes that it has forgotten votes and entries. It takes no entry, casts no vote and confirms no leader until it
 * has learnt a {@link Floor}, in one of three ways:
 *
 * <ol>
 *   <li>A leader commits a fresh entry without it. That entry is the floor.
 *   <li>Every member answers. The floor is the highest term and the highest log among them.
 *   <li>A majority answers, and an operator has told one of them to accept the loss of what the others hold. The
 *       floor is as before, but its term opens a new era. A member that was absent discards its state on return,
 *       because its log may have gone another way.
 * </ol>
 *
 * From then on it follows only leaders of the floor's term or later, and a vote needs a candidate whose log reaches
 * the floors of both voter and candidate.
 */
final class Admission {
    /** Terms in one era: more elections than a group will ever hold. */
    static final long ERA = 1 << 20;

    private static final Duration VOUCH_TIMEOUT = Duration.ofSeconds(2);

    /** The member that is being admitted. */
    interface Local {
        PeerStatus status();

        /** Durably raises the member's term, so that Ratis itself refuses older leaders. */
        void raiseTerm(long term) throws IOException;

        void fail(Throwable cause);
    }

    /** The group accepted a loss while this member was away. */
    static final class SupersededException extends IOException {
        SupersededException() {
            super("The group went on without this member's log (--accept-data-loss)");
        }
    }

    private final GroupConfig config;
    private final PeerChannels peers;
    private final Incarnations incarnations;
    private final Local local;
    private volatile @Nullable Floor floor;
    private volatile List<String> silent;
    /** The last era whose history this member is known to share. */
    private volatile long joinedEra;

    Admission(GroupConfig config, PeerChannels peers, Incarnations incarnations, Local local) {
        this.incarnations = incarnations;
        this.config = config;
        this.peers = peers;
        this.local = local;
        this.floor = config.others().isEmpty() ? Floor.NONE : null;
        this.silent = config.others().stream().map(NodeSpec::name).toList();
    }

    @Nullable
    Floor floor() {
        return floor;
    }

    /** The members that did not answer the last attempt. */
    List<String> silent() {
        return silent;
    }

    /**
     * Tries to learn a floor. A member that has one tries again while it knows no leader, because the only log that
     * reached its floor may have been lost since.
     */
    void attempt() throws IOException {
        Stamp before = incarnations.stamp();
        Map<NodeSpec, PeerStatus> answers = poll();
        // Each answer must come from a peer that knew this member's claim, and that none of the others knew as
        // replaced.
        if (before.own() == null || incarnations.isReplaced() || !before.equals(incarnations.stamp())) {
            return;
        }
        Optional<Floor> learnt = floor == null ? vouchedByLeader(answers) : Optional.empty();
        if (learnt.isEmpty()) {
            learnt = highestOf(answers);
        }
        if (learnt.isPresent() && !incarnations.isReplaced()) {
            local.raiseTerm(learnt.get().term());
            floor = learnt.get();
        }
    }

    /** Whether a leader commits a fresh entry. Blocks on silent peers. */
    boolean groupCommits() throws SupersededException {
        return vouchedByLeader(poll()).isPresent();
    }

    private Map<NodeSpec, PeerStatus> poll() {
        Map<NodeSpec, PeerStatus> answers = PeerChannels.answers(config.others(), peers::status);
        silent = config.others().stream()
                .filter(peer -> !answers.containsKey(peer))
                .map(NodeSpec::name)
                .toList();
        answers.put(config.self(), local.status());
        return answers;
    }

    private Optional<Floor> vouchedByLeader(Map<NodeSpec, PeerStatus> answers) throws SupersededException {
        if (!isMajorityAdmitted(answers)) {
            return Optional.empty();
        }
        Optional<Floor> vouched = answers.entrySet().stream()
                .filter(answer -> answer.getValue().leading())
                .max(Comparator.comparingLong(answer -> answer.getValue().term()))
                .flatMap(leader -> await(peers.call(leader.getKey(), PeerRpc.VOUCH, new byte[0], VOUCH_TIMEOUT)))
                .map(reply -> Json.parse(reply, Floor.class));
        if (vouched.isPresent()) {
            requireSameHistory(vouched.get().term());
        }
        return vouched;
    }

    private Optional<Floor> highestOf(Map<NodeSpec, PeerStatus> answers) throws SupersededException {
        long term = answers.values().stream().mapToLong(PeerStatus::term).max().orElseThrow();
        LogPosition log = answers.values().stream()
                .map(PeerStatus::log)
                .max(Comparator.naturalOrder())
                .orElseThrow();
        if (answers.size() == config.members().size()) {
            requireSameHistory(log.term());
            // A majority has restarted, so a member that still leads may have had a successor that they forgot.
            boolean deposes =
                    !isMajorityAdmitted(answers) && answers.values().stream().anyMatch(PeerStatus::leading);
            // An earlier floor still holds. A higher one would wait for entries that perhaps only one member has.
            Floor known = floor;
            return Optional.of(
                    new Floor(deposes ? term + 1 : term, known == null ? log : Comparators.min(known.log(), log)));
        }
        if (answers.size() >= config.majority() && answers.values().stream().anyMatch(PeerStatus::acceptsLoss)) {
            var highest = new Floor(Math.max(term, (log.term() / ERA + 1) * ERA), log);
            requireSameHistory(log.term());
            joinedEra = highest.term() / ERA; // This member's log was weighed with the others.
            return Optional.of(highest);
        }
        return Optional.empty();
    }

    private boolean isMajorityAdmitted(Map<NodeSpec, PeerStatus> answers) {
        return answers.values().stream()
                        .filter(status -> status.floor() != null)
                        .count()
                >= config.majority();
    }

    private void requireSameHistory(long leaderTerm) throws SupersededException {
        long era = leaderTerm / ERA;
        if (era > joinedEra) {
            LogPosition own = local.status().log();
            if (era > own.term() / ERA && !own.equals(LogPosition.EMPTY)) {
                throw new SupersededException();
            }
            joinedEra = era;
        }
    }

    /** A member that was only cut off, and never restarted, first hears of a new era from its leader. */
    boolean mayFollow(long leaderTerm) {
        try {
            requireSameHistory(leaderTerm);
            return true;
        } catch (SupersededException e) {
            local.fail(e);
            return false;
        }
    }

    /** A candidate votes for itself where no gate can stop it, so each voter checks the candidate's floor too. */
    boolean allows(RequestVoteRequestProto vote) {
        String candidate = vote.getServerRequest().getRequestorId().toStringUtf8();
        return allows(floor, vote)
                && config.others().stream()
                        .filter(peer -> peer.name().equals(candidate))
                        .flatMap(peer -> await(peers.status(peer)).stream())
                        .anyMatch(status -> allows(status.floor(), vote));
    }

    private static boolean allows(@Nullable Floor floor, RequestVoteRequestProto vote) {
        LogPosition log = LogPosition.of(TermIndex.valueOf(vote.getCandidateLastEntry()));
        return floor != null && floor.allowsVote(vote.getPreVote(), vote.getCandidateTerm(), log);
    }
}
