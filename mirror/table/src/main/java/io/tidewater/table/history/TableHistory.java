package io.tidewater.table.history;

import static com.google.common.base.Preconditions.checkState;
import static io.tidewater.table.history.HistoryColumns.joined;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The past of one table. Each version of a row is in exactly one place: live in a target file, in a debt, or in a history file.
 *
 * @param gaps in order. The first is the time before the history began, and only the last can be open.
 * @param losses where versions are missing because the store has lost their file
 * @param debts in order. The first takes no more rows, so it can be paid while apply goes on.
 * @param erasures how often rows have been erased from it
 */
public record TableHistory(
        PastSchemas schemas,
        List<HistoryGap> gaps,
        List<HistoryGap> losses,
        List<Debt> debts,
        List<HistoryFile> files,
        long erasures) {

    /** One that has yet to {@link #open}. */
    static TableHistory of(TableSchema table) {
        return new TableHistory(
                PastSchemas.of(table), List.of(HistoryGap.from(Milestone.START)), List.of(), List.of(), List.of(), 0);
    }

    public TableSchema table() {
        return schemas.present();
    }

    /** Whether some of the table's present rows are unknown. */
    public boolean isClosed() {
        return gaps.getLast().isOpen();
    }

    /** The commits that change what a read of it gives, though no row may tell of them. */
    public Stream<Milestone> milestones() {
        return Stream.concat(
                Stream.concat(gaps.stream(), losses.stream()).flatMap(gap -> Stream.of(gap.first(), gap.end())),
                schemas.shapes().stream().map(PastSchemas.Shape::since));
    }

    /** Every version that has ended by this position is in a history file. */
    public long paidThrough() {
        return debts.isEmpty() ? Long.MAX_VALUE : debts.getFirst().after();
    }

    /** If not, its versions cannot be listed yet, since an earlier copy's rows find their ends by that copy's key. */
    public boolean owesOnlyPresentCopy() {
        return debts.stream().allMatch(debt -> debt.copyId() == table().id());
    }

    public Stream<String> objects() {
        return Stream.concat(
                debts.stream().flatMap(Debt::objects),
                files.stream().map(file -> file.file().object()));
    }

    TableHistory with(PastSchemas newSchemas) {
        return new TableHistory(newSchemas, gaps, losses, debts, files, erasures);
    }

    /** A gap that reaches back into earlier ones takes them in. */
    TableHistory close(Milestone first) {
        List<HistoryGap> all = new ArrayList<>(gaps);
        Milestone start = first;
        while (!all.isEmpty() && all.getLast().end().position() >= start.position()) {
            Milestone earlier = all.removeLast().first();
            start = earlier.position() <= start.position() ? earlier : start;
        }
        return withGaps(joined(all, List.of(HistoryGap.from(start))));
    }

    TableHistory open(Milestone end) {
        return isClosed()
                ? withGaps(joined(
                        gaps.subList(0, gaps.size() - 1),
                        List.of(new HistoryGap(gaps.getLast().first(), end))))
                : this;
    }

    private TableHistory withGaps(List<HistoryGap> newGaps) {
        return new TableHistory(schemas, newGaps, losses, debts, files, erasures);
    }

    /** @param mayJoin whether it may become part of the last debt, which keeps their number small however far payment trails */
    TableHistory owing(Debt debt, boolean mayJoin) {
        List<Debt> all = new ArrayList<>(debts);
        all.add(
                mayJoin && all.size() > 1 && all.getLast().copyId() == debt.copyId()
                        ? all.removeLast().plus(debt)
                        : debt);
        return new TableHistory(schemas, gaps, losses, List.copyOf(all), files, erasures);
    }

    TableHistory after(HistoryEdit.Paid paid) {
        Debt rest = debts.getFirst().withoutFirst(paid.sources());
        return new TableHistory(
                schemas,
                gaps,
                joined(losses, paid.loss().stream().toList()),
                joined(rest.rows().isEmpty() ? List.of() : List.of(rest), debts.subList(1, debts.size())),
                joined(files, paid.files()),
                erasures);
    }

    /** The new files take the place of the first old one, so that files stay in the order of their versions' ends. */
    TableHistory after(HistoryEdit.Rewritten rewritten) {
        Set<String> replaced = new HashSet<>(rewritten.objects());
        List<HistoryFile> all = new ArrayList<>();
        for (HistoryFile file : files) {
            if (!replaced.remove(file.file().object())) {
                all.add(file);
            } else if (replaced.size() == rewritten.objects().size() - 1) {
                all.addAll(rewritten.files());
            }
        }
        checkState(replaced.isEmpty(), "The history of %s lacks %s", table().name(), replaced);
        return new TableHistory(
                schemas, gaps, losses, debts, List.copyOf(all), erasures + (rewritten.erases() ? 1 : 0));
    }

    /** Without what only earlier positions need. */
    TableHistory from(long position) {
        List<HistoryFile> kept =
                files.stream().filter(file -> file.lastEnd() > position).toList();
        Predicate<HistoryGap> matters = gap -> gap.end().position() > position;
        return new TableHistory(
                schemas.from(
                        position,
                        Stream.concat(
                                        kept.stream().map(HistoryFile::copyId),
                                        debts.stream().map(Debt::copyId))
                                .collect(Collectors.toSet())),
                gaps.stream().filter(matters.or(gaps.getFirst()::equals)).toList(),
                losses.stream().filter(matters).toList(),
                debts,
                kept,
                erasures);
    }

    void writeTo(ByteOutput out) {
        schemas.writeTo(out);
        out.writeList(gaps, gap -> gap.writeTo(out));
        out.writeList(losses, loss -> loss.writeTo(out));
        out.writeList(debts, debt -> debt.writeTo(out));
        out.writeList(files, file -> file.writeTo(out));
        out.writeVarLong(erasures);
    }

    static TableHistory readFrom(ByteInput in) {
        return new TableHistory(
                PastSchemas.readFrom(in),
                in.readList(() -> HistoryGap.readFrom(in)),
                in.readList(() -> HistoryGap.readFrom(in)),
                in.readList(() -> Debt.readFrom(in)),
                in.readList(() -> HistoryFile.readFrom(in)),
                in.readVarLong());
    }
}
