package io.tidewater.scan.page;

import io.tidewater.base.Bill;
import io.tidewater.scan.column.Verdict;
import io.tidewater.scan.index.PageList;
import io.tidewater.scan.split.Predicate;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.page.Blocks;
import io.tidewater.table.page.BoundsOfPages;
import io.tidewater.table.page.ColumnBuffer;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.Labels;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thread's share of a {@link PagePass}, block by block. It chooses a block's rows by their labels, their parents' keys and the
 * filter, and then masks them. Only those that are left have their other columns unpacked.
 */
final class Walk {
    private static final int NO_UNIT = -1;
    private static final int MOST_MASKED_PER_CHOSEN = 4;

    /** The pages of more would push out what other tenants share. */
    private static final int MOST_ENTRIES_SHARED = 1 << 17;

    private final PagePass pass;
    private final PageSearch search;
    private final Masks.Rows wanted;
    private final Buffers buffers = Buffers.take();
    private final PageBlock pageBlock = new PageBlock(buffers.reader);
    private final BlockFilter filter;
    private Predicate bound = Predicate.All.TRUE;
    private @Nullable BlockFilter boundFilter;
    private boolean backwards;

    private Block block = pageBlock;
    private int count;
    private int unit = NO_UNIT;
    private int page;
    private int blocksLeft;
    private boolean hasOneLabel;
    private boolean isLoaded;
    private RowsByFile.@Nullable Noted noted;
    private boolean finishedLast;

    Walk(PagePass pass, Masks.Rows wanted) {
        this.pass = pass;
        this.wanted = wanted;
        search = pass.search();
        filter = BlockFilter.of(search.filter());
        if (search.entries() <= MOST_ENTRIES_SHARED) {
            buffers.reader.shareWith(search.view().caches().runPages().sharedChunks());
        }
    }

    /** Takes each page's last block first. */
    void goBackwards() {
        backwards = true;
    }

    /** One more condition for the blocks to come, in place of the last. */
    void bound(Predicate term) {
        if (!term.equals(bound)) {
            bound = term;
            boundFilter = BlockFilter.of(term);
        }
    }

    Buffers buffers() {
        return buffers;
    }

    /** How many rows of its block are left. */
    int count() {
        return count;
    }

    /** Whether no other walk has or will have a unit. */
    boolean finishedLast() {
        return finishedLast;
    }

    /** Appends a column of the first so many rows that are left. */
    void read(Column column, int rows, ColumnBuffer into) {
        block.read(column, buffers.rows, rows, into);
    }

    /** All that are left, in a buffer that holds until it moves on. */
    ColumnBuffer read(Column column) {
        return buffers.tested(block, column, buffers.rows, count);
    }

    void skip(int rows) {
        count -= rows;
        System.arraycopy(buffers.rows, rows, buffers.rows, 0, count);
    }

    /** Moves to the next block that has any rows. Returns false at the end. */
    boolean next() {
        count = 0;
        while (count == 0) {
            if (blocksLeft > 0) {
                nextBlock();
            } else if (!nextUnit()) {
                return false;
            }
        }
        return true;
    }

    /** Nothing that it has read holds any longer. */
    void close() {
        buffers.giveBack();
    }

    private boolean nextUnit() {
        if (unit != NO_UNIT) {
            finishedLast = pass.finish(noted);
            noted = null;
        }
        unit = pass.take();
        if (unit == NO_UNIT) {
            return false;
        }
        page = unit - pass.tailBlocks();
        CommonRows common = search.common();
        if (common != null) {
            block = common.block(unit);
            count = passing(PageBlock.choose(0, common.rows(unit), buffers.rows));
        } else if (page < 0) {
            int first = unit * Blocks.ROWS;
            block = new TailBlock(search.tail(), first);
            int rows = PageBlock.choose(0, Math.min(Blocks.ROWS, search.tail().size() - first), buffers.rows);
            Bill.noteRows(rows);
            count = live(maskTail(passing(rows)));
        } else if (boundFilter == null || bound.verdict(search.pages().statistics(page)) != Verdict.NONE) {
            open();
        }
        return true;
    }

    private void open() {
        PageList pages = search.pages();
        Bill.noteRows(pages.rows(page));
        BoundsOfPages.Integers labels = pages.directory(page).integerBounds(Labels.LABEL.id());
        hasOneLabel = search.labels().length == 0
                || (labels != null && labels.least(pages.page(page)) == labels.greatest(pages.page(page)));
        block = pageBlock;
        isLoaded = false;
        try {
            pass.open(page, buffers.reader);
            blocksLeft = buffers.reader.blocks();
        } catch (CorruptDataException | MissingFileException e) {
            pass.noteDamage(page, e);
        }
    }

    private void nextBlock() {
        int number = backwards ? --blocksLeft : buffers.reader.blocks() - blocksLeft--;
        pageBlock.moveTo(number);
        int rows;
        int first;
        int end;
        try {
            rows = hasOneLabel
                    ? PageBlock.choose(0, buffers.reader.rows(number), buffers.rows)
                    : pageBlock.chooseLabelled(search.labels(), buffers);
            first = buffers.rows[0];
            end = buffers.rows[Math.max(rows, 1) - 1] + 1;
            rows = passing(rows);
            if (rows > 0 && !isLoaded) {
                // Damage must show before any row of the page is given.
                pass.loadColumns(buffers.reader);
                isLoaded = true;
                noted = pass.notesRows(page) ? new RowsByFile.Noted() : null;
            }
        } catch (CorruptDataException | MissingFileException e) {
            pass.noteDamage(page, e);
            blocksLeft = 0;
            return;
        }
        if (rows > 0) {
            count = live(hiddenAmong(rows, number, first, end).retainOthers(buffers.rows, rows));
            pass.noteMasked(rows - count);
        }
    }

    /**
     * Of at least the chosen rows. A tenant's other queries most likely choose others, so unless they are few, all of its rows in the
     * block are masked for those too.
     *
     * @param first where the rows with the search's labels begin, up to the end
     */
    private HiddenRows hiddenAmong(int chosen, int number, int first, int end) {
        if (noted != null) {
            buffers.stretches.byFileRow(block, buffers.rows, chosen, buffers);
            files().note(buffers.stretches, noted);
        }
        if (wanted == Masks.Rows.LIVE) {
            IndexView view = search.view();
            PageList pages = search.pages();
            int start = number * Blocks.ROWS;
            var range = new SharedMasks.Range(
                    view.identity(),
                    pages.run(page).id(),
                    pages.directory(page),
                    pages.page(page),
                    start + first,
                    start + end);
            HiddenRows hidden = view.caches().sharedMasks().get(range);
            if (hidden == null && MOST_MASKED_PER_CHOSEN * chosen >= end - first) {
                hidden = mask(buffers.maskedRows, PageBlock.choose(first, end, buffers.maskedRows), new HiddenRows());
                view.caches().sharedMasks().put(range, hidden);
            }
            if (hidden != null) {
                return hidden;
            }
        }
        buffers.hidden.setAll(false);
        return mask(buffers.rows, chosen, buffers.hidden);
    }

    private HiddenRows mask(int[] rows, int size, HiddenRows hidden) {
        buffers.stretches.byFileRow(block, rows, size, buffers);
        files().hideDeleted(search.view().files(), rows, buffers, hidden);
        if (hidden.count() < size) {
            Masks.hide(wanted, search.view(), block, rows, size, buffers, hidden);
        }
        return hidden;
    }

    private RunFiles files() {
        return search.view().filesOf(search.pages().run(page));
    }

    private int passing(int chosen) {
        int left = chosen;
        if (left > 0 && boundFilter != null) {
            left = boundFilter.retain(block, buffers.rows, left, buffers);
        }
        left = left == 0 ? 0 : filter.retain(block, buffers.rows, left, buffers);
        List<PageSearch.KeyTerm> terms = search.keyTerms();
        for (int i = 0; i < terms.size() && left > 0; i++) {
            Column column = terms.get(i).column();
            JoinKeys keys = terms.get(i).keys();
            if (page >= 0 && !pageBlock.mayHave(column, keys)) {
                return 0;
            }
            buffers.stretches.byValue(block, column, buffers.rows, left, buffers);
            left = keys.retain(buffers.stretches, buffers.rows, buffers.found);
        }
        return left;
    }

    private int maskTail(int rows) {
        if (rows == 0) {
            return 0;
        }
        buffers.hidden.setAll(false);
        Masks.hide(wanted, search.view(), block, buffers.rows, rows, buffers, buffers.hidden);
        return buffers.hidden.retainOthers(buffers.rows, rows);
    }

    private int live(int rows) {
        if (wanted == Masks.Rows.LIVE && rows > 0) {
            pass.noteLive(rows);
        }
        return rows;
    }
}
