package io.tidewater.pgsql.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.hash.Hashing;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.Base64;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * The named time zones of one source, with their rules.
 *
 * <p>The id of a zone of a PostgreSQL source is {@code z}, the digest of all that source's zones, a tilde and its name. So one id
 * never has two meanings, whatever is kept under it is dropped when the rules change, and a session's zone tells what
 * other names mean in that session. The zones of the {@link #BUILT_IN} source have the JDK's ids.
 */
public final class ZoneDatabase {
    /** Moscow's standard time, which unlike the region has no summers. */
    static final String STANDARD_MOSCOW = "Standard/Moscow";

    private static final String STANDARD_MOSCOW_OFFSETS = "10800 1301180400:14400 1414274400:10800";
    private static final String FIXED = "Fixed/";
    private static final String OF_DIGEST = "z";
    private static final String OF_RULES = "r";
    private static final String BEFORE_NAME = "~";
    private static final int DIGEST_LENGTH = 12;
    private static final Map<String, ZoneDatabase> KNOWN = new ConcurrentHashMap<>();
    private static final Map<String, ZoneId> REGISTERED = new ConcurrentHashMap<>();

    public static final ZoneDatabase BUILT_IN = new ZoneDatabase(
            "",
            "",
            ZoneId.getAvailableZoneIds().stream()
                    .filter(name -> !name.contains(BEFORE_NAME))
                    .collect(Collectors.toMap(name -> name, _ -> "")));

    private static volatile UnaryOperator<String> origin = digest -> {
        throw new IllegalStateException("No time zones have the digest " + digest);
    };

    private final String digest;
    private final String packed;

    /** By name, in any case, the {@link ZoneOffsets}. */
    private final ImmutableSortedMap<String, String> offsets;

    private ZoneDatabase(String digest, String packed, Map<String, String> offsets) {
        this.digest = digest;
        this.packed = packed;
        this.offsets = ImmutableSortedMap.copyOf(offsets, String.CASE_INSENSITIVE_ORDER);
    }

    /** @param offsets the {@link ZoneOffsets} by name */
    public static ZoneDatabase of(Map<String, String> offsets) {
        Map<String, String> names = new TreeMap<>();
        new TreeMap<>(offsets).forEach((name, line) -> names.merge(line, name, (first, next) -> first + "," + next));
        return unpack(pack(names.entrySet().stream()
                .map(zone -> zone.getValue() + " " + zone.getKey())
                .sorted()
                .collect(Collectors.joining("\n"))));
    }

    /** The reverse of {@link #packed}. */
    public static ZoneDatabase unpack(String packed) {
        String digest = Hashing.sha256().hashString(packed, UTF_8).toString().substring(0, DIGEST_LENGTH);
        return KNOWN.computeIfAbsent(digest, _ -> {
            Map<String, String> offsets = new TreeMap<>();
            for (String line : Splitter.on('\n').omitEmptyStrings().split(inflate(packed))) {
                int end = line.indexOf(' ');
                String rest = line.substring(end + 1);
                Splitter.on(',').split(line.substring(0, end)).forEach(name -> offsets.put(name, rest));
            }
            return new ZoneDatabase(digest, packed, offsets);
        });
    }

    /** The one that a zone is of. */
    public static ZoneDatabase of(ZoneId zone) {
        int end = zone.getId().indexOf(BEFORE_NAME);
        return end < 0 ? BUILT_IN : withDigest(zone.getId().substring(OF_DIGEST.length(), end));
    }

    public static ZoneDatabase withDigest(String digest) {
        ZoneDatabase known = digest.isEmpty() ? BUILT_IN : KNOWN.get(digest);
        return known != null ? known : unpack(origin.apply(digest));
    }

    /** Has this process ask another for the {@link #packed} form behind a digest that it does not know. */
    public static void learnFrom(UnaryOperator<String> other) {
        origin = other;
    }

    /** The zone with this {@linkplain ZoneId#getId id}, of one that was found here in any process. */
    public static ZoneId zoneOf(String id) {
        int end = id.indexOf(BEFORE_NAME);
        if (end < 0) {
            return ZoneId.of(id);
        }
        return id.startsWith(OF_RULES)
                ? register(id, inflate(id.substring(OF_RULES.length(), end)))
                : withDigest(id.substring(OF_DIGEST.length(), end)).zone(nameOf(id));
    }

    /** A zone's name, without what says whose it is. */
    static String nameOf(String id) {
        return id.substring(id.indexOf(BEFORE_NAME) + 1);
    }

    /** The same zone with an id that holds its rules, for storing. */
    public static ZoneId selfContained(ZoneId zone) {
        String name = nameOf(zone.getId());
        return zone.getRules().isFixedOffset() || of(zone).isBuiltIn()
                ? zone.normalized()
                : zoneOf(OF_RULES + pack(of(zone).offsetsOf(name)) + BEFORE_NAME + name);
    }

    public boolean isBuiltIn() {
        return digest.isEmpty();
    }

    /** For the built-in source the release of the JDK's zones, such as {@code 2026a}. PostgreSQL does not tell its own. */
    public String release() {
        return isBuiltIn() ? ZoneRulesProvider.getVersions("UTC").lastKey() : "source-" + digest;
    }

    /** Deflated and in Base64: for each set of rules a line, which has their zones' names and the {@link ZoneOffsets}. */
    public String packed() {
        return packed;
    }

    /** The {@link ZoneOffsets} by name. */
    public Map<String, String> offsets() {
        return offsets;
    }

    /** The rules of a zone, without making it known to the JDK for good. */
    public Optional<ZoneRules> rulesOf(String name) {
        return spelling(name).map(it -> isBuiltIn() ? ZoneId.of(it).getRules() : ZoneOffsets.parse(offsetsOf(it)));
    }

    /** The name in its proper case, if there is such a zone. */
    Optional<String> spelling(String name) {
        return Optional.ofNullable(offsets.ceilingKey(name)).filter(name::equalsIgnoreCase);
    }

    Optional<ZoneId> region(String name) {
        return spelling(name).map(this::zone);
    }

    /** An offset as a session's zone. */
    ZoneId fixed(ZoneOffset offset) {
        return zone(FIXED + offset.getTotalSeconds());
    }

    ZoneId zone(String name) {
        return isBuiltIn() && offsets.containsKey(name)
                ? ZoneId.of(name)
                : register(OF_DIGEST + digest + BEFORE_NAME + name, offsetsOf(name));
    }

    private String offsetsOf(String name) {
        if (name.startsWith(FIXED)) {
            return name.substring(FIXED.length());
        }
        return name.equals(STANDARD_MOSCOW)
                ? STANDARD_MOSCOW_OFFSETS
                : Optional.ofNullable(offsets.get(name)).orElseThrow();
    }

    private static ZoneId register(String id, String offsets) {
        ZoneId known = REGISTERED.get(id);
        return known != null
                ? known
                : REGISTERED.computeIfAbsent(id, _ -> {
                    ZoneRulesProvider.registerProvider(new OneZone(id, ZoneOffsets.parse(offsets)));
                    return ZoneId.of(id);
                });
    }

    private static String pack(String text) {
        try (var deflated = new DeflaterInputStream(new ByteArrayInputStream(text.getBytes(UTF_8)))) {
            return Base64.getUrlEncoder().withoutPadding().encodeToString(deflated.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String inflate(String packed) {
        try (var text = new InflaterInputStream(
                new ByteArrayInputStream(Base64.getUrlDecoder().decode(packed)))) {
            return new String(text.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The JDK makes a {@link ZoneId} only of what a provider has. */
    private static final class OneZone extends ZoneRulesProvider {
        private final String id;
        private final ZoneRules rules;

        OneZone(String id, ZoneRules rules) {
            this.id = id;
            this.rules = rules;
        }

        @Override
        protected Set<String> provideZoneIds() {
            return Set.of(id);
        }

        @Override
        protected ZoneRules provideRules(String zone, boolean forCaching) {
            return rules;
        }

        @Override
        protected NavigableMap<String, ZoneRules> provideVersions(String zone) {
            return new TreeMap<>(Map.of(id, rules));
        }
    }
}
