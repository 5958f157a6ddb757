package io.tidewater.executor.vector;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * Collects {@link ByteValues}. It copies only their codes while all have one codebook, and otherwise a dictionary's entry only once for
 * as long as that dictionary keeps coming.
 */
final class CodedAppender extends Appender {
    private final ByteAppender entries;
    private final EntryMap known = new EntryMap();
    private final int expectedRows;

    /** Null for as long as each row has had an entry of its own. */
    private int @Nullable [] codes;

    /** One with all entries so far, while its codes are a codebook's. */
    private @Nullable ByteValues book;

    CodedAppender(Representation representation, int expectedRows) {
        super(representation);
        this.expectedRows = expectedRows;
        entries = new ByteAppender(representation, 0);
    }

    @Override
    public void add(@Nullable Object value) {
        var one = new ByteAppender(representation, 1);
        one.add(value);
        addAll(one.vector());
    }

    @Override
    public void add(Vector from, int row) {
        addAll(from.take(new int[] {row}));
    }

    @Override
    public void addAll(Vector from) {
        var strings = (ByteValues) from;
        if (strings.codebook() != null
                && (book == null ? size == 0 : strings.codebook().equals(book.codebook()))) {
            book = book == null || strings.entryCount() > book.entryCount() ? strings : book;
            markNulls(from);
            System.arraycopy(requireNonNull(strings.codes()), 0, codesFor(from.size), size, from.size);
            size += from.size;
            return;
        } else if (book != null) {
            ByteValues earlier = vector();
            book = null;
            codes = null;
            size = 0;
            copy(earlier);
        }
        markNulls(from);
        copy(strings);
    }

    private void copy(ByteValues from) {
        Codes coded = from.dictionaryCodes();
        if (coded != null) {
            int[] own = Arena.atLeastInts(from.size);
            known.map(coded, own, fresh -> {
                entries.addAll(from.take(fresh));
                return Selections.range(entries.size - fresh.length, entries.size);
            });
            System.arraycopy(own, 0, codesFor(from.size), size, from.size);
        } else {
            if (codes != null) {
                int[] all = codesFor(from.size);
                for (int row = 0; row < from.size; row++) {
                    all[size + row] = entries.size + row;
                }
            }
            entries.addAll(from);
        }
        size += from.size;
    }

    private int[] codesFor(int more) {
        if (codes == null) {
            codes = Loans.ints(Math.max(expectedRows, size + more));
            for (int row = 0; row < size; row++) {
                codes[row] = row;
            }
        } else if (size + more > codes.length) {
            codes = Loans.grown(codes, grown(codes.length, size + more));
        }
        return codes;
    }

    @Override
    public ByteValues vector() {
        if (book != null) {
            return book.withCodes(size, requireNonNull(codes), nullsFor(size));
        }
        ByteValues all = entries.vector();
        return new ByteValues(representation, size, all.data(), all.offsets(), all.size, codes, nullsFor(size));
    }

    @Override
    public long retainedBytes() {
        return entries.retainedBytes()
                + known.retainedBytes()
                + (codes == null ? 0 : (long) Integer.BYTES * codes.length);
    }
}
