package io.tidewater.table.history;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.Commit;
import java.util.List;
import java.util.Optional;

/** A change to the {@link Histories}. What a round of apply does to them is not logged, since it follows from that round. */
public sealed interface HistoryEdit {
    /** Tables that the list matches begin a history. Those that have one keep it. */
    record Chosen(String tables) implements HistoryEdit {}

    /** See {@link Histories#marks}. What ended by the first goes. */
    record Marked(List<Commit> marks) implements HistoryEdit {}

    /** The table's past goes. If it is still chosen, its history begins again. */
    record Dropped(int firstId) implements HistoryEdit {}

    /** The rows of so many of the first debt's files are now in these, or else lost. */
    record Paid(int firstId, int sources, List<HistoryFile> files, Optional<HistoryGap> loss) implements HistoryEdit {}

    /** These files take the place of those in the objects. */
    record Rewritten(int firstId, List<String> objects, List<HistoryFile> files, boolean erases)
            implements HistoryEdit {}

    default void writeTo(ByteOutput out) {
        switch (this) {
            case Chosen(String tables) -> {
                out.write(0);
                out.writeString(tables);
            }
            case Marked(List<Commit> marks) -> {
                out.write(1);
                out.writeList(marks, mark -> mark.writeTo(out));
            }
            case Dropped(int firstId) -> {
                out.write(2);
                out.writeVarLong(firstId);
            }
            case Paid paid -> {
                out.write(3);
                out.writeVarLong(paid.firstId);
                out.writeVarLong(paid.sources);
                out.writeList(paid.files, file -> file.writeTo(out));
                out.writeList(paid.loss.stream().toList(), loss -> loss.writeTo(out));
            }
            case Rewritten rewritten -> {
                out.write(4);
                out.writeVarLong(rewritten.firstId);
                out.writeList(rewritten.objects, out::writeString);
                out.writeList(rewritten.files, file -> file.writeTo(out));
                out.writeBoolean(rewritten.erases);
            }
        }
    }

    static HistoryEdit readFrom(ByteInput in) {
        return switch (in.readByte()) {
            case 0 -> new Chosen(in.readString());
            case 1 -> new Marked(in.readList(() -> Commit.readFrom(in)));
            case 2 -> new Dropped(in.readVarInt());
            case 3 ->
                new Paid(
                        in.readVarInt(),
                        in.readVarInt(),
                        in.readList(() -> HistoryFile.readFrom(in)),
                        in.readList(() -> HistoryGap.readFrom(in)).stream().findFirst());
            case 4 ->
                new Rewritten(
                        in.readVarInt(),
                        in.readList(in::readString),
                        in.readList(() -> HistoryFile.readFrom(in)),
                        in.readBoolean());
            default -> throw in.damaged("an edit of histories has an unknown tag");
        };
    }
}
