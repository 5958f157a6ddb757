package io.tidewater.dialect.collation;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.ibm.icu.util.VersionInfo;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The order of an ICU locale in one of this machine's own ICU libraries. Releases disagree about a few common characters,
 * such as the curly apostrophe, so only the source's release can order all text.
 */
@SuppressWarnings("restricted")
final class SystemIcuOrder implements Order {
    /** Earlier ones ignore the options in a locale's name. */
    private static final int OLDEST_RELEASE = 54;

    private static final int NEWEST_RELEASE = 99;

    private static final MethodHandle OPEN = handle(FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS));
    private static final MethodHandle VERSION = handle(FunctionDescriptor.ofVoid(ADDRESS, ADDRESS));
    private static final MethodHandle CLOSE = handle(FunctionDescriptor.ofVoid(ADDRESS));

    /** For both ucol_getSortKey and ucol_strcoll. */
    private static final MethodHandle WITH_TWO_ARRAYS = handle(
            FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, ADDRESS, JAVA_INT),
            Linker.Option.critical(true));

    private static final List<Library> INSTALLED = IntStream.rangeClosed(OLDEST_RELEASE, NEWEST_RELEASE)
            .boxed()
            .flatMap(release -> Library.load(release).stream())
            .toList();

    private record Library(SymbolLookup symbols, int release) {
        static Optional<Library> load(int release) {
            try {
                return Optional.of(
                        new Library(SymbolLookup.libraryLookup("libicui18n.so." + release, Arena.global()), release));
            } catch (IllegalArgumentException _) {
                return Optional.empty();
            }
        }

        MemorySegment function(String name) {
            return symbols.find(name + "_" + release).orElseGet(() -> symbols.findOrThrow(name));
        }
    }

    private final MemorySegment sortKey;
    private final MemorySegment strcoll;

    /** Threads may share it. It is never closed. */
    private final MemorySegment collator;

    private SystemIcuOrder(Library library, MemorySegment collator) {
        this.sortKey = library.function("ucol_getSortKey");
        this.strcoll = library.function("ucol_strcoll");
        this.collator = collator;
    }

    /** Empty unless some library gives the locale's collator this version. */
    static Optional<Order> open(String locale, String version) {
        return INSTALLED.stream()
                .flatMap(library -> open(library, locale, version).stream())
                .findFirst();
    }

    private static Optional<Order> open(Library library, String locale, String version) {
        try (Arena arena = Arena.ofConfined()) {
            var collator = (MemorySegment) OPEN.invokeExact(
                    library.function("ucol_open"), arena.allocateFrom(locale), arena.allocate(JAVA_INT));
            if (collator.address() == 0) {
                return Optional.empty();
            }
            MemorySegment fields = arena.allocate(Integer.BYTES);
            VERSION.invokeExact(library.function("ucol_getVersion"), collator, fields);
            int[] own = IntStream.range(0, Integer.BYTES)
                    .map(i -> Byte.toUnsignedInt(fields.get(JAVA_BYTE, i)))
                    .toArray();
            if (VersionInfo.getInstance(own[0], own[1], own[2], own[3]).equals(VersionInfo.getInstance(version))) {
                return Optional.of(new SystemIcuOrder(library, collator));
            }
            CLOSE.invokeExact(library.function("ucol_close"), collator);
            return Optional.empty();
        } catch (Throwable t) {
            throw new IllegalStateException("Could not open the ICU locale " + locale, t);
        }
    }

    @Override
    public String key(String text) {
        MemorySegment chars = MemorySegment.ofArray(text.toCharArray());
        try {
            for (int room = 16 + 4 * text.length(); ; ) {
                byte[] key = new byte[room];
                int size = (int) WITH_TWO_ARRAYS.invokeExact(
                        sortKey, collator, chars, text.length(), MemorySegment.ofArray(key), room);
                if (size == 0) {
                    throw new IllegalStateException("ICU gave no key");
                } else if (size <= room) {
                    return IcuOrder.asText(key, size);
                }
                room = size;
            }
        } catch (Throwable t) {
            throw new IllegalStateException("Could not call ucol_getSortKey", t);
        }
    }

    @Override
    public int compare(String left, String right) {
        try {
            return (int) WITH_TWO_ARRAYS.invokeExact(
                    strcoll,
                    collator,
                    MemorySegment.ofArray(left.toCharArray()),
                    left.length(),
                    MemorySegment.ofArray(right.toCharArray()),
                    right.length());
        } catch (Throwable t) {
            throw new IllegalStateException("Could not call ucol_strcoll", t);
        }
    }

    private static MethodHandle handle(FunctionDescriptor signature, Linker.Option... options) {
        return Linker.nativeLinker().downcallHandle(signature, options);
    }
}
