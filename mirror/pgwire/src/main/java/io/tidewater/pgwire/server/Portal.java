package io.tidewater.pgwire.server;

import static java.util.Objects.requireNonNull;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.codec.EncodedValues;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A statement with its parameters, and the rows that it has yet to send. The unnamed portal is bound again and again. */
final class Portal {
    static final String RESULT_TYPE_CHANGED = "cached plan must not change result type";

    private static final Logger LOG = LoggerFactory.getLogger(Portal.class);
    private static final boolean[] NO_FORMATS = {};

    final EncodedValues parameters = new EncodedValues();
    boolean running;
    /** About the heap that its statement, parameters and settings take. */
    long bytes;

    private final Buffer bindMessage = new Buffer(0);
    private @Nullable Prepared prepared;
    private boolean[] formats = NO_FORMATS;
    private @Nullable Result result;
    private List<Field> fields = List.of();
    private Result.@Nullable Rows rows;
    private boolean spent;
    private boolean described;
    private boolean followsParse;

    /** Binds a statement of the simple protocol, which has no parameters and answers in text. */
    void bind(Prepared statement) {
        close();
        if (!statement.parameterTypes().isEmpty()) {
            throw new PgException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $1");
        }
        formats = NO_FORMATS;
        prepared = statement;
        followsParse = true;
    }

    /**
     * Binds from the rest of a Bind message.
     *
     * @param justParsed whether the message before it prepared the statement
     */
    void bind(Prepared statement, boolean justParsed, MessageReader in, ZoneId zone) {
        close();
        followsParse = justParsed;
        byte[] bytes = in.array();
        int shift = 0;
        if (!in.isLarge()) {
            bindMessage.put(bytes, in.offset(), in.remaining());
            shift = in.offset();
        }
        int formatCount = in.readUnsignedShort();
        int codes = in.skip(2 * formatCount);
        List<PgType> types = statement.parameterTypes();
        int count = in.readUnsignedShort();
        if (count != types.size()) {
            throw new PgException(
                    SqlState.PROTOCOL_VIOLATION,
                    "bind message supplies %d parameters, but the statement requires %d"
                            .formatted(count, types.size()));
        }
        parameters.reset(in.isLarge() ? bytes : bindMessage.array(), count, zone);
        parameters.readAs(statement.printedParameters());
        for (int i = 0; i < count; i++) {
            int length = in.readInt();
            int offset = in.skip(length == -1 ? 0 : length) - shift;
            parameters.set(i, types.get(i), isBinary(bytes, codes, formatCount, i, count), offset, length);
        }
        parameters.convertFrom(in.encoding());
        readResultFormats(in);
        prepared = statement;
    }

    private void readResultFormats(MessageReader in) {
        int count = in.readUnsignedShort();
        int codes = in.skip(2 * count);
        in.expectEnd();
        formats = count == 0 ? NO_FORMATS : new boolean[count];
        for (int i = 0; i < count; i++) {
            formats[i] = isBinary(in.array(), codes, count, i, count);
        }
    }

    /** No format codes mean text, and a single one applies to all values. */
    private static boolean isBinary(byte[] bytes, int codes, int formatCount, int index, int valueCount) {
        checkFormatCount(formatCount, valueCount);
        int code = formatCount == 0 ? 0 : Buffer.shortAt(bytes, codes + (formatCount == 1 ? 0 : 2 * index));
        if (code != 0 && code != 1) {
            throw new PgException(SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
        }
        return code == 1;
    }

    private static void checkFormatCount(int formatCount, int valueCount) {
        if (formatCount > 1 && formatCount != valueCount) {
            throw new PgException(
                    SqlState.PROTOCOL_VIOLATION,
                    "bind message has %d formats for %d values".formatted(formatCount, valueCount));
        }
    }

    boolean isBound() {
        return prepared != null;
    }

    Prepared prepared() {
        return requireNonNull(prepared);
    }

    /** Known once the portal has started, or has been described. */
    List<Field> fields() {
        return fields;
    }

    /** The columns, which it must have from now on. */
    List<Field> describe() {
        if (result == null && !described) {
            fields = prepared().fields();
        }
        described = true;
        return fields;
    }

    /** Whether the client cannot yet rely on the columns that its statement was prepared with. */
    boolean completesPreparing() {
        return followsParse && !described;
    }

    static PgException resultTypeChanged() {
        return new PgException(SqlState.FEATURE_NOT_SUPPORTED, RESULT_TYPE_CHANGED);
    }

    boolean[] binaryColumns() {
        checkFormatCount(formats.length, fields.size());
        boolean[] binary = Arrays.copyOf(formats, fields.size());
        if (formats.length == 1) {
            Arrays.fill(binary, formats[0]);
        }
        return binary;
    }

    /** What remains to be delivered, or null before the portal has started. */
    @Nullable
    Result result() {
        return result;
    }

    void start(Result outcome) {
        result = outcome;
        rows = switch (outcome) {
            case Result.Rows selected -> selected;
            case Result.CopyOut copy -> copy.rows();
            case Result.Done _, Result.CopyIn _, Result.CopyBytes _ -> null;
        };
        if (described
                && outcome instanceof Result.Rows
                && !Field.readAlike(fields, prepared().fields())) {
            throw resultTypeChanged();
        }
        fields = prepared().fields();
    }

    /** Running a query again yields no more rows. Any other statement cannot run again. */
    void finish(Result.Done done) {
        closeRows();
        forgetParameters();
        spent = !(result instanceof Result.Rows) && fields.isEmpty();
        result = done.rows() > 0 ? new Result.Done(done.command(), 0) : done;
    }

    /** A savepoint may keep the portal, but rows that it has taken and not delivered are gone. */
    void fail() {
        if (rows != null) {
            rows.fail();
        }
        abandon();
    }

    /** Another statement has failed. No rows were lost here, so a cursor that it reads from can go on. */
    void abandon() {
        spent = true;
        closeRows();
    }

    void checkRunnable() {
        if (spent) {
            throw new PgException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "a portal that has failed or is done cannot be run");
        }
    }

    private void closeRows() {
        Result.Rows open = rows;
        rows = null;
        if (open != null) {
            try {
                open.close();
            } catch (RuntimeException e) {
                LOG.error("Cannot close a result", e); // The transaction must still be able to end.
            }
        }
    }

    void close() {
        closeRows();
        prepared = null;
        result = null;
        spent = false;
        described = false;
        fields = List.of();
        forgetParameters();
    }

    private void forgetParameters() {
        bindMessage.clear();
        parameters.reset(bindMessage.array(), 0, ZoneOffset.UTC);
    }
}
