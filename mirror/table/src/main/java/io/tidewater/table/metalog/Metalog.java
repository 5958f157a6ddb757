package io.tidewater.table.metalog;

import com.google.common.base.Strings;
import io.tidewater.base.Environment;
import io.tidewater.log.Chain;
import io.tidewater.log.Epoch;
import io.tidewater.objects.ObjectStore;
import java.util.UUID;

/** Where the metalog and the objects that it names lie in the store. */
public final class Metalog {
    /** The folder of its entries. */
    public static final String NAME = "metalog";

    /** All that capture uploads is under this prefix, and then under its epoch. */
    public static final String OBJECT_PREFIX = "changes/";

    private Metalog() {}

    public static Chain chain(ObjectStore store, Environment environment, UUID mirror) {
        return new Chain(store, environment, NAME, mirror);
    }

    /** Keys sort by epoch, and within it in the order of their uploads' start. */
    public static String objectKey(Epoch epoch, long number) {
        return epochPrefix(epoch) + padded(number);
    }

    public static String epochPrefix(Epoch epoch) {
        return OBJECT_PREFIX + padded(epoch.value()) + "/";
    }

    private static String padded(long number) {
        return Strings.padStart(Long.toString(number), 19, '0');
    }
}
