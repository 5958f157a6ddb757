package io.tidewater.bench.kestrel;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Rows for {@code COPY}. Kestrel's text needs no escapes. */
public final class CopyText implements KestrelSchema.Row<RuntimeException> {
    private final StringBuilder text = new StringBuilder();
    private long lastTime;
    private String lastTimeText = "";
    private String lastColumns = "";
    private final String table;

    public CopyText(String table) {
        this.table = table;
    }

    @Override
    public CopyText key(Object key) {
        return text(key.toString());
    }

    @Override
    public CopyText integer(int value) {
        text.append(value).append('\t');
        return this;
    }

    @Override
    public CopyText text(String value) {
        text.append(value).append('\t');
        return this;
    }

    @Override
    public CopyText hundredths(long value) {
        text.append(value / 100)
                .append('.')
                .append(value / 10 % 10)
                .append(value % 10)
                .append('\t');
        return this;
    }

    @Override
    public CopyText time(long micros) {
        if (micros != lastTime) {
            lastTime = micros;
            lastTimeText = Micros.time(micros).toLocalDateTime().toString().replace('T', ' ') + "+00";
        }
        return text(lastTimeText);
    }

    @Override
    public void end() {
        text.append(lastColumns).setCharAt(text.length() - 1, '\n');
    }

    /** Adds these columns to each further row. */
    public void endRowsWith(String columns) {
        lastColumns = columns + '\t';
    }

    public boolean isEmpty() {
        return text.isEmpty();
    }

    public String table() {
        return table;
    }

    void clear() {
        text.setLength(0);
    }

    public void sendTo(Connection source) throws SQLException {
        byte[] bytes = text.toString().getBytes(UTF_8);
        CopyIn copy = source.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + table + " FROM STDIN");
        for (int at = 0; at < bytes.length; at += 1 << 16) {
            copy.writeToCopy(bytes, at, Math.min(1 << 16, bytes.length - at));
        }
        copy.endCopy();
    }
}
