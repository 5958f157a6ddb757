package io.tidewater.follow.agree;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The processes that record every read's position. A round needs three of them, or all if there are no more than that.
 *
 * <p>Each membership is made from the one before it, by one of the methods here. They keep this true: any members that are
 * enough for a round leave too few {@link #voters} for a round under an earlier membership. So once they have adopted this
 * one no earlier one can agree again, and one of them has taken part in each earlier round.
 *
 * <p>A process is <em>ended</em> if it is known to record no more, under this membership or an earlier one.
 *
 * @param number its place in the {@link MembershipLog}
 * @param founded the number of the latest membership whose members had to learn from the store what had been served
 * @param settled know every position that has been served, all but {@link #spare} of them. There is one at least, unless
 *     there are no members at all.
 * @param joining record positions, but may not know those from before they joined
 * @param watched a round ends only once the store has shown that this is still the newest. It has one settled member.
 * @param replaceable it is watched, and every earlier one is too or cannot agree again, so anyone may end it
 * @param heirs were settled in the last membership that was not watched, and were left out of it. Once one of them has
 *     adopted this one, or is dead, only watched memberships can agree, so it or its successor may end this one.
 * @param outgoing were left out of a membership of more than three, and may go on under it until this one is {@link
 *     #established}
 */
@JsonIgnoreProperties(value = "spare", allowGetters = true)
public record Membership(
        long number,
        long founded,
        List<Member> settled,
        List<Member> joining,
        @JsonInclude(Include.NON_DEFAULT) boolean watched,
        @JsonInclude(Include.NON_DEFAULT) boolean replaceable,

        @JsonInclude(Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Member> heirs,

        @JsonInclude(Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Member> outgoing) {
    public static final Membership NONE = unwatched(0, 0, List.of(), List.of());

    static final int QUORUM = 3;

    /** The most of which any two quorums share a member. */
    static final int SEATS = 2 * QUORUM - 1;

    public boolean isVacant() {
        return settled.isEmpty();
    }

    public List<Member> members() {
        return plus(settled, joining);
    }

    /** Those whose marks can count in a round, under this membership or an earlier one. */
    public List<Member> voters() {
        return plus(settled, outgoing);
    }

    /** How many voters may have missed a read. */
    @JsonProperty
    @JsonInclude(Include.NON_DEFAULT)
    int spare() {
        return Math.max(0, settled.size() + outgoing.size() - QUORUM);
    }

    /** How many members' replies a round needs. */
    int quorum() {
        return Math.min(QUORUM, settled.size() + joining.size());
    }

    /** Whether each round ends with a look at the store. */
    boolean needsStore() {
        return watched || isVacant();
    }

    boolean has(Member member) {
        return settled.contains(member) || joining.contains(member);
    }

    /** Whether a node that has adopted this membership may end it while its settled member may be running. */
    boolean isReplaceableBy(Member node) {
        return replaceable || heirs.stream().anyMatch(heir -> node.equals(heir) || node.succeeds(heir));
    }

    /** Whether neither this membership nor an earlier one can agree again. */
    boolean isOver(Collection<Member> ended) {
        return minus(settled, ended).size() < Math.min(QUORUM, settled.size())
                && minus(voters(), ended).size() < QUORUM;
    }

    /** Whether the others can go on without these, though they may be running. */
    public boolean mayLose(Collection<Member> gone) {
        return mayLose(gone, List.of());
    }

    boolean mayLose(Collection<Member> gone, Collection<Member> ended) {
        int staying = minus(minus(settled, gone), ended).size();
        return staying > 0 && minus(voters(), ended).size() - Math.min(QUORUM, staying) < QUORUM;
    }

    /**
     * The same membership, to one who has finished two rounds under it. The first ended all earlier memberships and gathered
     * what they had served, and the second had a quorum record that.
     */
    Membership established() {
        return new Membership(number, founded, settled, joining, watched, replaceable, heirs, List.of());
    }

    /** Only for one who knows that it {@link #isOver}, that it is vacant, or that it may replace it. */
    Membership foundedBy(Member founder, boolean replaceable) {
        return new Membership(
                number + 1, number + 1, List.of(founder), List.of(), replaceable, replaceable, List.of(), List.of());
    }

    /** On the same condition as {@link #foundedBy}. */
    public Membership vacated() {
        return unwatched(number + 1, number + 1, List.of(), List.of());
    }

    /**
     * The next of two steps, to watched and then to replaceable, and only for the lone settled member. One step would not do,
     * since the member could go on under the membership before it, unaware that its step had landed and been followed.
     */
    Membership opening() {
        return new Membership(number + 1, founded, settled, joining, true, watched, List.of(), List.of());
    }

    /** Only for the lone member, which has finished a round under it. Whoever would replace it needs the same place in the log. */
    Membership closing() {
        return unwatched(number + 1, founded, settled, List.of());
    }

    /** For fewer than three members, of which none is outgoing. Any one of so few must know every read. */
    Membership joinedBy(Member newcomer) {
        return new Membership(
                number + 1, founded, settled, plus(joining, List.of(newcomer)), watched, replaceable, heirs, List.of());
    }

    /**
     * Only for one who has finished a round under this membership, which has no outgoing members. It must be joining, unless
     * three are settled: then it is one of the {@link #spare}.
     */
    Membership settling(Member member) {
        return new Membership(
                number + 1,
                founded,
                plus(settled, List.of(member)),
                minus(joining, List.of(member)),
                false,
                false,
                List.of(),
                List.of());
    }

    /**
     * Anyone may remove any members that it {@link #mayLose}.
     *
     * @param watchLast whether a member that this leaves alone is watched from the start, so that the others can outlive it
     */
    Membership without(Collection<Member> gone, boolean watchLast) {
        checkArgument(mayLose(gone), "Too few of %s would stay without %s", this, gone);
        List<Member> staying = minus(settled, gone);
        boolean watches = watchLast && staying.size() == 1 && settled.size() > 1;
        return new Membership(
                number + 1,
                founded,
                staying,
                minus(joining, gone),
                watched || watches,
                replaceable,
                watches ? minus(settled, staying) : heirs,
                outgoing(voters(), staying));
    }

    /** Removes more than {@link #without} can. Those who stay may all have missed a read, so they begin at the store's heads. */
    Membership refoundedWithout(Collection<Member> gone, Collection<Member> ended) {
        checkArgument(mayLose(gone, ended), "Too few of %s would stay without %s", this, gone);
        List<Member> staying = minus(minus(settled, gone), ended);
        return unwatched(number + 1, number + 1, staying, outgoing(minus(voters(), ended), staying));
    }

    private static Membership unwatched(long number, long founded, List<Member> settled, List<Member> outgoing) {
        return new Membership(number, founded, settled, List.of(), false, false, List.of(), outgoing);
    }

    /** Three voters or fewer need each other, so any one that stays speaks for the rest. */
    private static List<Member> outgoing(List<Member> voters, List<Member> staying) {
        return voters.size() > QUORUM ? minus(voters, staying) : List.of();
    }

    private static List<Member> plus(List<Member> first, List<Member> second) {
        return second.isEmpty()
                ? first
                : Stream.concat(first.stream(), second.stream()).toList();
    }

    private static List<Member> minus(List<Member> members, Collection<Member> gone) {
        return members.stream().filter(member -> !gone.contains(member)).toList();
    }
}
