package io.tidewater.follow.agree;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The processes that record every read's position. Each membership is made from the one before it, by one of the methods
 * here. They keep this true: once a settled member has adopted a membership, or is dead, no earlier one can agree again.
 *
 * @param number its place in the {@link MembershipLog}
 * @param founded the number of the latest membership that kept no member of the one before
 * @param settled know every position that has been served. There is one at least, unless there are no members at all.
 * @param joining record positions, but may not know those from before they joined
 * @param watched a round ends only once the store has shown that this is still the newest. It has one settled member.
 * @param replaceable it is watched, and every earlier one is too or cannot agree again, so anyone may end it
 * @param heirs were settled in the last membership that was not watched, and were left out of it. Once one of them has
 *     adopted this one, or is dead, only watched memberships can agree, so it or its successor may end this one.
 */
public record Membership(
        long number,
        long founded,
        List<Member> settled,
        List<Member> joining,
        @JsonInclude(Include.NON_DEFAULT) boolean watched,
        @JsonInclude(Include.NON_DEFAULT) boolean replaceable,

        @JsonInclude(Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Member> heirs) {
    public static final Membership NONE = new Membership(0, 0, List.of(), List.of(), false, false, List.of());

    public boolean isVacant() {
        return settled.isEmpty();
    }

    public List<Member> members() {
        return plus(settled, joining);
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

    /** Only for one who knows that a settled member is dead or records no more, that there is none, or that it may replace it. */
    Membership foundedBy(Member founder, boolean replaceable) {
        return new Membership(number + 1, number + 1, List.of(founder), List.of(), replaceable, replaceable, List.of());
    }

    /** On the same condition as {@link #foundedBy}. */
    public Membership vacated() {
        return new Membership(number + 1, number + 1, List.of(), List.of(), false, false, List.of());
    }

    /**
     * The next of two steps, to watched and then to replaceable, and only for the lone settled member. One step would not do,
     * since the member could go on under the membership before it, unaware that its step had landed and been followed.
     */
    Membership opening() {
        return new Membership(number + 1, founded, settled, joining, true, watched, List.of());
    }

    Membership joinedBy(Member newcomer) {
        return new Membership(
                number + 1, founded, settled, plus(joining, List.of(newcomer)), watched, replaceable, heirs);
    }

    /** Only for a joining member that has finished a round under this membership. */
    Membership settling(Member member) {
        return new Membership(
                number + 1,
                founded,
                plus(settled, List.of(member)),
                minus(joining, List.of(member)),
                false,
                false,
                List.of());
    }

    /**
     * Anyone may remove any members, as long as a settled one stays.
     *
     * @param watchLast whether a member that this leaves alone is watched from the start, so that the others can outlive it
     */
    Membership without(Collection<Member> gone, boolean watchLast) {
        if (gone.containsAll(settled)) {
            throw new IllegalArgumentException("No settled member would stay");
        }
        List<Member> staying = minus(settled, gone);
        boolean watches = watchLast && staying.size() == 1 && settled.size() > 1;
        return new Membership(
                number + 1,
                founded,
                staying,
                minus(joining, gone),
                watched || watches,
                replaceable,
                watches ? minus(settled, staying) : heirs);
    }

    private static List<Member> plus(List<Member> first, List<Member> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static List<Member> minus(List<Member> members, Collection<Member> gone) {
        return members.stream().filter(member -> !gone.contains(member)).toList();
    }
}
