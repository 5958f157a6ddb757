package io.tidewater.table.source;

import java.util.List;
import java.util.Optional;

/**
 * One source's share of a mirror's names and numbers. The first source has the number 0, no name, and all that is left.
 *
 * @param number is never given to another source, even after this one is removed
 * @param isShard whether it keeps its names, and its tables are united with those of the other shards. The first source is then one too.
 */
public record SourceScope(int number, String name, boolean isShard) {
    public static final SourceScope FIRST = new SourceScope(0, "");
    public static final int MAX_NUMBER = 64;

    /** The tables that unite those of shards have the ids from here up to those of further sources. */
    public static final int FIRST_UNITED_ID = 50_000_000;

    private static final String SHARD_MARK = "shard:";
    private static final String PUBLIC = "public";
    private static final int FIRST_FURTHER_ID = 100_000_000;
    private static final int IDS_PER_SOURCE = 2_500_000;

    /** Its low bits keep the oids of different sources apart in the catalog too, which has room for only 32. */
    private static final long OID_STEP = (1L << 33) + (1L << 22);

    public SourceScope(int number, String name) {
        this(number, name, false);
    }

    public static SourceScope shard(int number, String name) {
        return new SourceScope(number, name, true);
    }

    /** Its name and kind as they are stored. */
    public String label() {
        return isShard ? SHARD_MARK + name : name;
    }

    public static SourceScope labelled(int number, String label) {
        return label.startsWith(SHARD_MARK)
                ? shard(number, label.substring(SHARD_MARK.length()))
                : new SourceScope(number, label);
    }

    public boolean isFirst() {
        return number == 0;
    }

    /** The mirror's name for one of the source's schemas. */
    public String schema(String atSource) {
        if (isFirst() || isShard || isCatalog(atSource)) {
            return atSource;
        }
        return atSource.equals(PUBLIC) ? name : name + "_" + atSource;
    }

    /** The same for the entries of a search path. */
    public List<String> searchPath(List<String> atSource) {
        return atSource.stream()
                .filter(entry -> !entry.isEmpty())
                .map(entry -> entry.equals("$user") || entry.equals("pg_temp") ? entry : schema(entry))
                .toList();
    }

    /** The source's name for one of the mirror's schemas, if that can be one of its own. */
    public Optional<String> schemaAtSource(String inMirror) {
        if (isFirst()) {
            return Optional.of(inMirror);
        } else if (isShard) {
            return Optional.empty();
        } else if (inMirror.equals(name)) {
            return Optional.of(PUBLIC);
        }
        return Optional.of(inMirror).filter(it -> it.startsWith(name + "_")).map(it -> it.substring(name.length() + 1));
    }

    static boolean isCatalog(String schema) {
        return schema.equals("pg_catalog") || schema.equals("information_schema");
    }

    /** The mirror's number for an object or a role of the source. */
    public long oid(long atSource) {
        return oid(number, atSource);
    }

    public static long oid(int source, long atSource) {
        return atSource + source * OID_STEP;
    }

    public static int ofOid(long oid) {
        return (int) (oid / OID_STEP);
    }

    /** The lowest id of its tables and views. */
    public int firstId() {
        return isFirst() ? 1 : FIRST_FURTHER_ID + (number - 1) * IDS_PER_SOURCE;
    }

    public static int ofId(int tableOrView) {
        int source = Math.floorDiv(tableOrView - FIRST_FURTHER_ID, IDS_PER_SOURCE) + 1;
        return source < 1 || source > MAX_NUMBER ? 0 : source;
    }

    public boolean hasId(int tableOrView) {
        return ofId(tableOrView) == number;
    }

    public static boolean isUnited(int table) {
        return table >= FIRST_UNITED_ID && table < FIRST_FURTHER_ID;
    }

    /** Whether a stored table has rows of it. */
    public boolean writesTo(int table) {
        return isShard ? isUnited(table) : hasId(table);
    }

    @Override
    public String toString() {
        return isShard ? "shard \"" + name + "\"" : isFirst() ? "the first source" : "source \"" + name + "\"";
    }
}
