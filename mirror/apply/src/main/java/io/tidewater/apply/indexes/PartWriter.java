package io.tidewater.apply.indexes;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Outputs;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.EncodedPage;
import io.tidewater.table.page.PartEncoder;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Value;
import java.util.ArrayList;
import java.util.List;

/** Writes sorted entries as the pages of parts, and stores those. */
final class PartWriter {
    /** A merge holds the directory of one part of each run. */
    private static final int MOST_PART_PAGES = 8192;

    /** So that a window of time passes over most of a value's rows. */
    private static final int PAGES_PER_VALUE = 16;

    private final Limits limits;
    private final EntryLayout layout;
    private final Outputs outputs;
    private final PageWriter pages;
    private final PeekingIterator<Value> fences;
    private final List<DataFile> parts = new ArrayList<>();
    private PartEncoder part;

    /** @param fences ascending values after which a part ends, so that other parts of those values fit between */
    PartWriter(Limits limits, EntryLayout layout, Dictionaries dictionaries, Outputs outputs, List<Value> fences) {
        this.limits = limits;
        this.layout = layout;
        this.outputs = outputs;
        this.fences = Iterators.peekingIterator(fences.iterator());
        pages = new PageWriter(limits, layout, dictionaries, PAGES_PER_VALUE, (page, _) -> addPage(page));
        part = new PartEncoder(layout.page());
    }

    /** See {@link PageWriter#learn}. */
    void learn(EntryBuffer entries) {
        pages.learn(entries);
    }

    /** Sorts and adds all of them. */
    void add(EntryBuffer entries) {
        learn(entries);
        entries.sort();
        add(entries, entries.size());
    }

    /** Adds the first so many sorted entries. Unless the last page has been ended, their values must exceed those before. */
    void add(EntryBuffer entries, int count) {
        int from = 0;
        while (fences.hasNext()) {
            int end = new ValueRange(null, fences.peek()).endIn(entries, layout.valueOrder(), count);
            if (end == count) {
                break;
            }
            pages.add(entries, from, end);
            from = end;
            endPage();
            endPart();
            fences.next();
        }
        pages.add(entries, from, count);
    }

    void endPage() {
        pages.endPage();
    }

    /** Adds a page that was packed with the same dictionaries. The last page must have been ended. */
    void addPage(EncodedPage page) {
        part.add(page);
        if (part.size() >= limits.partBytes() || part.pageCount() == MOST_PART_PAGES) {
            endPart();
        }
    }

    /** The parts are stored once the outputs are finished. */
    List<DataFile> finish() {
        endPage();
        endPart();
        return parts;
    }

    private void endPart() {
        if (part.pageCount() > 0) {
            parts.add(outputs.add(part.finish()));
            part = new PartEncoder(layout.page());
        }
    }
}
