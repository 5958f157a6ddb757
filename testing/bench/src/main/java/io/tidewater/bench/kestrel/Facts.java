package io.tidewater.bench.kestrel;

import io.tidewater.bench.Zipf;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Everything about a shipment that never changes, derived from the seed and its number, so that nothing need be kept. Money is in cents. */
public final class Facts {
    public static final int CUSTOMERS = 100_000;
    public static final int DEPOTS = 500;
    public static final int MAX_LINES = 40;
    /** Above the weight of every line item. */
    public static final int LINE_WEIGHT_BOUND = 50_010;

    public static final List<String> SERVICE_LEVELS = List.of("economy", "express", "overnight", "standard");
    public static final List<String> REGIONS = pairs(
            List.of("north", "south", "east", "west", "central"), "-", List.of("coast", "hills", "lakes", "plains"));
    public static final List<String> CATEGORIES = pairs(
            List.of("bulk", "cold", "dry", "fine", "raw"),
            "-",
            List.of("crops", "drinks", "fibres", "fuels", "glass", "metals", "paper", "parts", "timber", "tools"));

    static final long HISTORY = Micros.of(Duration.ofDays(30));

    private static final int SKUS = 50_000;
    private static final List<String> TOWNS = pairs(
            List.of(
                    "Ash", "Black", "Brook", "Clear", "Elm", "Fair", "Glen", "High", "Iron", "Lake", "Marsh", "North",
                    "Oak", "Red", "Stone", "West"),
            "",
            List.of(
                    "bridge", "bury", "dale", "field", "ford", "gate", "haven", "mouth", "port", "stead", "ton",
                    "wick"));
    private static final List<String> PACKINGS = pairs(
            List.of("Sealed", "Strapped", "Wrapped", "Stacked", "Padded", "Lined"),
            " ",
            List.of("crate", "pallet", "drum", "carton", "sack", "bundle", "roll"));
    private static final List<String> SKU_CODES =
            IntStream.range(0, SKUS).mapToObj("SKU-%06d"::formatted).toList();
    private static final List<String> DESCRIPTIONS = IntStream.range(0, SKUS)
            .mapToObj(sku -> "%s, %s, lot %d".formatted(PACKINGS.get(sku % PACKINGS.size()), category(sku), sku % 997))
            .toList();
    private static final Zipf CUSTOMER_RANKS = Tenants.ALL.bySize();
    private static final Zipf DEPOT_RANKS = new Zipf(DEPOTS, 1.1);
    private static final Zipf SKU_RANKS = new Zipf(SKUS, 1.1);

    private enum Draw {
        CUSTOMER,
        DEPOT,
        REGION,
        SERVICE,
        ORIGIN,
        DESTINATION,
        TRACKING,
        WEIGHT,
        LINES,
        STATUS,
        KEY,
        SKU,
        QUANTITY,
        LINE_WEIGHT,
        PRICE
    }

    private final long seed;
    private final boolean uuidKeys;
    private final int startShipments;
    private final Tenants tenants;
    private final Zipf tenantsBySize;
    private final @Nullable LivedInHistory livedIn;
    private final long historyEnd;

    public Facts(Workload workload) {
        seed = workload.seed();
        uuidKeys = workload.variants().contains(Workload.Variant.UUID_KEYS);
        startShipments = workload.startShipments();
        tenants = workload.tenants();
        tenantsBySize = tenants.isModel() ? tenants.bySize() : CUSTOMER_RANKS;
        livedIn = workload.isLivedIn() ? new LivedInHistory(seed, startShipments, tenants.share()) : null;
        historyEnd = livedIn == null ? Micros.now() : LivedInHistory.END;
    }

    /** Empty if the starting shipments are simply loaded, and none has changed. */
    public Optional<LivedInHistory> livedIn() {
        return Optional.ofNullable(livedIn);
    }

    public long historyEnd() {
        return historyEnd;
    }

    /** One of the starting shipments, as it was booked. */
    public Shipment asBooked(int shipment) {
        return Shipment.booked(shipment, historicStatus(shipment), historicTime(shipment));
    }

    /** The same at the end of the history, or null if it has been cancelled. */
    public @Nullable Shipment atStart(int shipment) {
        Commit change = livedIn == null ? null : livedIn.change(shipment);
        return change == null ? asBooked(shipment) : asBooked(shipment).after(change);
    }

    public int startShipments() {
        return startShipments;
    }

    public String keyType() {
        return uuidKeys ? "uuid" : "int8";
    }

    public Object key(int shipment) {
        long high = bits(shipment, 0, Draw.KEY);
        return uuidKeys ? new UUID(high, mix(high) ^ shipment) : Long.valueOf(shipment + 1L);
    }

    /** When one of the starting shipments was booked. No two share a time. */
    public long historicTime(int shipment) {
        return livedIn != null
                ? livedIn.bookedAt(shipment)
                : historyEnd - (startShipments - shipment) * (HISTORY / startShipments);
    }

    public Status historicStatus(int shipment) {
        if (livedIn != null && livedIn.isBookedAtPeak(shipment)) {
            return Status.BOOKED;
        }
        int percentile = below(100, shipment, 0, Draw.STATUS);
        return percentile < 3 ? Status.DELAYED : percentile < 15 ? Status.IN_TRANSIT : Status.DELIVERED;
    }

    public static int anyCustomer(RandomGenerator random) {
        return CUSTOMER_RANKS.rank(random.nextLong());
    }

    public int customer(int shipment) {
        return tenants.customer(tenantsBySize.rank(bits(shipment, 0, Draw.CUSTOMER)));
    }

    public int depot(int shipment) {
        return DEPOT_RANKS.rank(bits(shipment, 0, Draw.DEPOT));
    }

    public String region(int shipment) {
        return pick(REGIONS, shipment, Draw.REGION);
    }

    public String serviceLevel(int shipment) {
        return pick(SERVICE_LEVELS, shipment, Draw.SERVICE);
    }

    public String origin(int shipment) {
        return pick(TOWNS, shipment, Draw.ORIGIN);
    }

    public String destination(int shipment) {
        return pick(TOWNS, shipment, Draw.DESTINATION);
    }

    public String trackingCode(int shipment) {
        return "KF" + HexFormat.of().withUpperCase().toHexDigits(trackingNumber(shipment), 12);
    }

    /** All that the tracking code says. */
    public long trackingNumber(int shipment) {
        return bits(shipment, 0, Draw.TRACKING) & ((1L << 48) - 1);
    }

    /** In hundredths of a kilogram, as is {@link #lineWeight}. */
    public int weight(int shipment) {
        return 100 + below(2_000_000, shipment, 0, Draw.WEIGHT);
    }

    public int lines(int shipment) {
        return 5 + below(MAX_LINES - 4, shipment, 0, Draw.LINES);
    }

    public int sku(int shipment, int line) {
        return SKU_RANKS.rank(bits(shipment, line, Draw.SKU));
    }

    public int quantity(int shipment, int line) {
        return 1 + below(20, shipment, line, Draw.QUANTITY);
    }

    public int lineWeight(int shipment, int line) {
        return 10 + below(LINE_WEIGHT_BOUND - 10, shipment, line, Draw.LINE_WEIGHT);
    }

    public int unitPrice(int sku) {
        return 100 + below(50_000, sku, 0, Draw.PRICE);
    }

    public long amount(int shipment, int line) {
        return (long) quantity(shipment, line) * unitPrice(sku(shipment, line));
    }

    public long subtotal(int shipment) {
        return IntStream.rangeClosed(1, lines(shipment))
                .mapToLong(line -> amount(shipment, line))
                .sum();
    }

    public static long tax(long subtotal) {
        return subtotal / 5;
    }

    public static String skuCode(int sku) {
        return SKU_CODES.get(sku);
    }

    public static String description(int sku) {
        return DESCRIPTIONS.get(sku);
    }

    public static String category(int sku) {
        return CATEGORIES.get(sku % CATEGORIES.size());
    }

    public static BigDecimal hundredths(long value) {
        return BigDecimal.valueOf(value, 2);
    }

    private String pick(List<String> choices, int shipment, Draw draw) {
        return choices.get(below(choices.size(), shipment, 0, draw));
    }

    private int below(int bound, int subject, int line, Draw draw) {
        return (int) Math.unsignedMultiplyHigh(bits(subject, line, draw), bound);
    }

    private long bits(int subject, int line, Draw draw) {
        return mix(seed * 31 + ((long) subject << 16 | line << 8 | draw.ordinal()));
    }

    /** SplitMix64. */
    static long mix(long value) {
        long bits = value + 0x9E3779B97F4A7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }

    private static List<String> pairs(List<String> firsts, String joint, List<String> seconds) {
        return firsts.stream()
                .flatMap(first -> seconds.stream().map(second -> first + joint + second))
                .toList();
    }
}
