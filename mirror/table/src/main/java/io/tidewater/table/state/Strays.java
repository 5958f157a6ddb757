package io.tidewater.table.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Words;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.pcollections.TreePSet;

/**
 * The children in an index that do not lie under their parent's tenant, as of one version. They save a reader the search of
 * links in the runs that they vouch for. For each live entry of such a run, one of these holds:
 *
 * <ol>
 *   <li>Its ancestors are all there, and its label is that of their tenant.
 *   <li>Its link and label are {@link #labelsOf listed}.
 *   <li>One of its ancestors is {@link #isDoubted doubted}, or the missing one that it or they refer to.
 * </ol>
 */
public final class Strays {
    public static final Strays NONE = new Strays(TreePSet.empty(), LinkPairs.NONE, List.of());

    /** One code in about so many passes the sieve by chance. */
    private static final int SIEVE_BITS_PER_CODE = 32;

    /**
     * Ancestors that may have moved or gone, and whose descendants apply has yet to look for.
     *
     * @param level 0 for the parents, 1 for theirs, and so on
     * @param ancestors the code of each one's key, with its tenant's label since then, or {@link Labels#NONE} if that is unknown
     */
    public record Doubts(int level, LinkPairs ancestors) {
        void writeTo(ByteOutput out) {
            out.writeVarLong(level);
            ancestors.writeTo(out);
        }

        static Doubts readFrom(ByteInput in) {
            return new Doubts(in.readVarInt(), LinkPairs.readFrom(in));
        }
    }

    public sealed interface Edit {}

    public record Listed(LinkPairs pairs) implements Edit {}

    public record Unlisted(LinkPairs pairs) implements Edit {}

    public record Doubted(Doubts doubts) implements Edit {}

    /** So many of the oldest doubts go. */
    public record Settled(int doubts) implements Edit {}

    public record Vouched(long runId) implements Edit {}

    /** No run is vouched for any longer, so the doubts go too. */
    public record Distrusted() implements Edit {}

    private final TreePSet<Long> vouched;
    private final LinkPairs listed;
    private final List<Doubts> doubts;
    private final int sieveMask;

    /** A reader asks about each of a tenant's parents, and nearly all are ordinary. */
    private final Supplier<BitSet> sieve = Suppliers.memoize(this::sieve);

    /** Each doubted code, with its level in the place of a label. */
    private final Supplier<LinkPairs> doubtedLevels = Suppliers.memoize(this::doubtedLevels);

    private Strays(TreePSet<Long> vouched, LinkPairs listed, List<Doubts> doubts) {
        this.vouched = vouched;
        this.listed = listed;
        this.doubts = List.copyOf(doubts);
        sieveMask = Integer.highestOneBit(2 * SIEVE_BITS_PER_CODE * (1 + listed.size() + doubted())) - 1;
    }

    /** @param run one that the index has in this version */
    public boolean vouchesFor(IndexRun run) {
        return vouched.contains(run.id());
    }

    public boolean vouchesForAny() {
        return !vouched.isEmpty();
    }

    /** Whether nothing is listed or doubted. */
    public boolean isEmpty() {
        return listed.isEmpty() && doubts.isEmpty();
    }

    /** The labels under which the parent with this code may have children, besides its tenant's. That may be among them. */
    public long[] labelsOf(long code) {
        return (mayConcern(code) ? listed : LinkPairs.NONE).labelsOf(code);
    }

    /** Whether only links can tell where the descendants of this ancestor lie. Parents are at level 0. */
    public boolean isDoubted(int level, long code) {
        return mayConcern(code) && doubtedLevels.get().contains(code, level);
    }

    public LinkPairs listed() {
        return listed;
    }

    /** Oldest first. */
    public List<Doubts> doubts() {
        return doubts;
    }

    /** How many ancestors are doubted. */
    public int doubted() {
        return doubts.stream().mapToInt(some -> some.ancestors.size()).sum();
    }

    private boolean mayConcern(long code) {
        return sieve.get().get(bitOf(code));
    }

    private int bitOf(long code) {
        return (int) Words.mix(code) & sieveMask;
    }

    private BitSet sieve() {
        var bits = new BitSet(sieveMask + 1);
        Stream.concat(Stream.of(listed), doubts.stream().map(Doubts::ancestors)).forEach(pairs -> {
            for (int i = 0; i < pairs.size(); i++) {
                bits.set(bitOf(pairs.link(i)));
            }
        });
        return bits;
    }

    private LinkPairs doubtedLevels() {
        var all = new LinkPairs.Builder();
        for (Doubts some : doubts) {
            for (int i = 0; i < some.ancestors.size(); i++) {
                all.add(some.ancestors.link(i), some.level);
            }
        }
        return all.build();
    }

    Strays after(Edit edit) {
        return switch (edit) {
            case Listed(LinkPairs pairs) -> new Strays(vouched, listed.plus(pairs), doubts);
            case Unlisted(LinkPairs pairs) -> new Strays(vouched, listed.minus(pairs), doubts);
            case Doubted(Doubts more) ->
                new Strays(
                        vouched,
                        listed,
                        Stream.concat(doubts.stream(), Stream.of(more)).toList());
            case Settled(int count) -> {
                checkState(count <= doubts.size(), "There are not %s doubts to settle", count);
                yield new Strays(vouched, listed, doubts.subList(count, doubts.size()));
            }
            case Vouched(long runId) -> new Strays(vouched.plus(runId), listed, doubts);
            case Distrusted() -> new Strays(TreePSet.empty(), listed, List.of());
        };
    }

    Strays withoutRun(long runId) {
        return vouched.contains(runId) ? new Strays(vouched.minus(runId), listed, doubts) : this;
    }

    static void write(ByteOutput out, Edit edit) {
        switch (edit) {
            case Listed(LinkPairs pairs) -> pairs.writeTo(start(out, 0));
            case Unlisted(LinkPairs pairs) -> pairs.writeTo(start(out, 1));
            case Doubted(Doubts more) -> more.writeTo(start(out, 2));
            case Settled(int count) -> start(out, 3).writeVarLong(count);
            case Vouched(long runId) -> start(out, 4).writeVarLong(runId);
            case Distrusted() -> start(out, 5);
        }
    }

    private static ByteOutput start(ByteOutput out, int tag) {
        out.write(tag);
        return out;
    }

    static Edit readEdit(ByteInput in) {
        return switch (in.readByte()) {
            case 0 -> new Listed(LinkPairs.readFrom(in));
            case 1 -> new Unlisted(LinkPairs.readFrom(in));
            case 2 -> new Doubted(Doubts.readFrom(in));
            case 3 -> new Settled(in.readVarInt());
            case 4 -> new Vouched(in.readVarLong());
            case 5 -> new Distrusted();
            default -> throw in.damaged("an edit of strays is of no known kind");
        };
    }

    void writeTo(ByteOutput out) {
        out.writeList(vouched, out::writeVarLong);
        listed.writeTo(out);
        out.writeList(doubts, some -> some.writeTo(out));
    }

    static Strays readFrom(ByteInput in) {
        return new Strays(
                TreePSet.from(in.readList(in::readVarLong)),
                LinkPairs.readFrom(in),
                in.readList(() -> Doubts.readFrom(in)));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Strays strays
                && vouched.equals(strays.vouched)
                && listed.equals(strays.listed)
                && doubts.equals(strays.doubts);
    }

    @Override
    public int hashCode() {
        return Objects.hash(vouched, listed, doubts);
    }

    @Override
    public String toString() {
        return "Strays[vouched=%s, listed=%s, doubts=%s]".formatted(vouched, listed, doubts);
    }
}
