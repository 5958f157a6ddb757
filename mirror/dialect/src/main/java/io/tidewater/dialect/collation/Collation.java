package io.tidewater.dialect.collation;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.base.Json;
import io.tidewater.base.Work;
import io.tidewater.dialect.value.Texts;
import io.tidewater.dialect.value.Utf8Spans;
import io.tidewater.pgsql.PgException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Orders and cases text as one of the source's collations does. It throws 0A000 wherever that has not been shown. */
public final class Collation {
    /** The engine's functions get only values, so they find a collation here. The source has few, and rarely changes one. */
    private static final Map<String, Collation> BY_FINGERPRINT = new ConcurrentHashMap<>();

    /** A process on this machine that has translated what this one runs. */
    public interface Origin {
        /** See {@link Collation#definition}. */
        Optional<String> definition(String fingerprint);

        /** See {@link Collation#isConfirmed}, which takes seconds to find out. */
        boolean isConfirmed(String fingerprint, Aspect aspect);
    }

    private static volatile Optional<Origin> origin = Optional.empty();

    static final Collation C = of(new SourceCollation(Collations.C, "pg_catalog", "C", Recipe.C, "", Map.of()));

    /** The built-in source's: the order of bytes, and Unicode's letters. There is no other system to agree with. */
    public static final Collation BUILT_IN = of(new SourceCollation(
            0, "pg_catalog", "default", new Recipe(Recipe.Provider.LIBC, "C", "C.UTF-8", "", true), "", Map.of()));

    /** About how many times as long as its text a key can be. */
    private static final long KEY_GROWTH = 12;

    private static final String PRINTABLE_ASCII =
            IntStream.rangeClosed(' ', '~').mapToObj(Character::toString).collect(Collectors.joining());
    private static final String ASCII_LETTERS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

    private final SourceCollation source;
    private final String fingerprint;
    private final Letters letters;
    private final Supplier<Optional<Order>> order;
    private final Supplier<Predicate<String>> strayMarks;
    private final Supplier<Boolean> ordersAscii;
    private final Map<Aspect, Optional<Repertoire>> confirmed = new ConcurrentHashMap<>();

    private Collation(SourceCollation source, String fingerprint) {
        this.source = source;
        this.fingerprint = fingerprint;
        this.letters = new Letters(source.recipe());
        this.order = Suppliers.memoize(() -> source.recipe().order(source.version()));
        this.strayMarks = Suppliers.memoize(() -> StrayMarks.under(source.recipe()));
        this.ordersAscii = Suppliers.memoize(() -> strayMarks.get().equals(StrayMarks.NONE)
                && (needsNoEvidence(Aspect.ORDER)
                        || Repertoire.ASCII.stream().allMatch(trusted(Aspect.ORDER)::contains)));
    }

    static Collation of(SourceCollation source) {
        String fingerprint =
                Hashing.sha256().hashBytes(Json.bytes(source)).toString().substring(0, 24);
        return BY_FINGERPRINT.computeIfAbsent(fingerprint, _ -> new Collation(source, fingerprint));
    }

    public static Optional<Collation> find(String fingerprint) {
        return Optional.ofNullable(BY_FINGERPRINT.get(fingerprint))
                .or(() -> origin.flatMap(other -> other.definition(fingerprint)).map(Collation::define));
    }

    /** Those whose fingerprints a text holds. */
    public static List<Collation> namedIn(String text) {
        return BY_FINGERPRINT.values().stream()
                .filter(known -> text.contains(known.fingerprint))
                .toList();
    }

    /** The one with this {@link #definition}, which {@link #find} knows from now on. */
    @CanIgnoreReturnValue
    public static Collation define(String definition) {
        return of(Json.parse(definition.getBytes(StandardCharsets.UTF_8), SourceCollation.class));
    }

    public static void learnFrom(Origin other) {
        origin = Optional.of(other);
    }

    public String definition() {
        return Json.text(source);
    }

    /** Stands for everything that this collation's answers depend on, so SQL that holds it can be a cache's key. */
    public String fingerprint() {
        return fingerprint;
    }

    /** Whether texts are equal only if their bytes are. */
    public boolean isDeterministic() {
        return source.recipe().deterministic();
    }

    public boolean ordersByBytes() {
        Evidence evidence = source.evidence().get(Aspect.ORDER);
        return needsNoEvidence(Aspect.ORDER)
                || (order.get().equals(Optional.of(Order.BYTES))
                        && evidence != null
                        && evidence.characters().equals(Repertoire.BROAD.toString()));
    }

    /** Text whose code points compare as the text does under this collation. */
    public String key(String text) {
        return Work.briefly(() -> Objects.requireNonNull(Utf8Spans.written(text, keys())));
    }

    /** Writes each text's {@link #key}, for one thread. */
    public Utf8Spans.Writer keys() {
        Optional<Utf8Spans.Writer> keys = order.get().map(Order::keys);
        long growth = equals(BUILT_IN) ? 0 : KEY_GROWTH;
        boolean breaksTies = isDeterministic() && !order.get().equals(Optional.of(Order.BYTES));
        return (text, from, to, out) -> {
            Texts.checkLength(growth * Utf8Spans.length(text, from, to));
            requireOrderable(text, from, to);
            var _ = keys.orElseThrow().write(text, from, to, out);
            out.append(text, from, breaksTies ? to : from);
            return true;
        };
    }

    /** As the {@link #key}s of two texts in UTF-8 compare: -1, 0 or 1. */
    public int compare(byte[] left, int leftFrom, int leftTo, byte[] right, int rightFrom, int rightTo) {
        requireOrderable(left, leftFrom, leftTo);
        int ofBytes = Arrays.compareUnsigned(left, leftFrom, leftTo, right, rightFrom, rightTo);
        if (ofBytes == 0) {
            return 0;
        }
        requireOrderable(right, rightFrom, rightTo);
        int found = order.get().orElseThrow().compare(left, leftFrom, leftTo, right, rightFrom, rightTo);
        return Integer.signum(found == 0 && isDeterministic() ? ofBytes : found);
    }

    private void requireOrderable(byte[] text, int from, int to) {
        if (!ordersAscii.get() || !Utf8Spans.isAscii(text, from, to)) {
            requireOrderable(new String(text, from, to - from, StandardCharsets.UTF_8));
        }
    }

    private void requireOrderable(String text) {
        require(Aspect.ORDER, text);
        if (strayMarks.get().test(text)) {
            throw refusal("ordering text with an accent that stands apart from any letter")
                    .withDetail("The source's ICU library gives such text no one place.");
        }
    }

    public String lower(String text) {
        require(Aspect.CASE, text);
        return letters.lower(text);
    }

    public String upper(String text) {
        require(Aspect.CASE, text);
        return letters.upper(text);
    }

    public String initcap(String text) {
        require(Aspect.INITCAP, text);
        return letters.initcap(text);
    }

    /** Whether the letters of ASCII change case as they do in English. */
    public boolean casesAsciiPlainly() {
        return (needsNoEvidence(Aspect.CASE) || trusted(Aspect.CASE).covers(ASCII_LETTERS))
                && letters.lower("I").equals("i");
    }

    /** Whether a word of printable ASCII is just a run of letters and digits. */
    public boolean capitalizesAsciiPlainly() {
        return covers(Set.of(Aspect.INITCAP), PRINTABLE_ASCII)
                && letters.initcap("i_i'i.i1I").equals("I_I'I.I1i");
    }

    /** The lower and the upper case of a character in a regular expression that ignores case. */
    public int[] cases(int c) {
        require(Aspect.CASE, Character.toString(c));
        if (letters.lower('I') != 'i' && (c == 'i' || c == 'I')) {
            // PostgreSQL's answer depends on its release, and on whether the collation is the database's.
            throw PgException.unsupported("ignoring the case of i in a regular expression under " + this);
        }
        return new int[] {letters.lower(c), letters.upper(c)};
    }

    /** A class of characters in Java's syntax. Whoever matches with it must {@link #require} the aspect of the text. */
    public String members(Aspect name) {
        return letters.members(name);
    }

    /** Throws unless this process is known to treat every character of the text as the source does. */
    public void require(Aspect aspect, String text) {
        int stranger = needsNoEvidence(aspect) ? -1 : trusted(aspect).stranger(text);
        if (stranger >= 0) {
            throw refusal("%s text that holds U+%04X".formatted(aspect.activity(), stranger))
                    .withDetail("The source has not been shown to treat this character as Tidewater does.");
        }
    }

    /** The same for several aspects. */
    public void require(Set<Aspect> aspects, String text) {
        aspects.forEach(aspect -> require(aspect, text));
    }

    /** Whether {@link #require} would accept the text. */
    public boolean covers(Set<Aspect> aspects, String text) {
        return aspects.stream()
                .allMatch(aspect -> needsNoEvidence(aspect) || trusted(aspect).stranger(text) < 0);
    }

    private boolean needsNoEvidence(Aspect aspect) {
        return source.id() == 0
                || (source.recipe().fixes(aspect) && !source.evidence().containsKey(aspect));
    }

    /** Whether this machine gives the source's answers. */
    public boolean isConfirmed(Aspect aspect) {
        return confirmed(aspect).isPresent();
    }

    private Optional<Repertoire> confirmed(Aspect aspect) {
        return Objects.requireNonNullElseGet(
                confirmed.get(aspect), () -> confirmed.computeIfAbsent(aspect, this::confirm));
    }

    private Repertoire trusted(Aspect aspect) {
        return confirmed(aspect)
                .orElseThrow(() -> refusal(aspect.activity() + " text").withDetail(whyUnconfirmed(aspect)));
    }

    private Optional<Repertoire> confirm(Aspect aspect) {
        Evidence evidence = source.evidence().get(aspect);
        if (evidence == null || evidence.characters().isEmpty()) {
            return Optional.empty();
        }
        Repertoire characters = Repertoire.parse(evidence.characters());
        if (origin.isPresent()) {
            return Optional.of(characters).filter(_ -> origin.orElseThrow().isConfirmed(fingerprint, aspect));
        }
        return Examination.of(source.recipe(), source.version(), aspect, characters)
                .filter(own -> own.digest().equals(evidence.digest()))
                .map(_ -> characters);
    }

    private String whyUnconfirmed(Aspect aspect) {
        if (aspect == Aspect.ORDER && order.get().isEmpty()) {
            return "This query node's machine lacks the locale %s."
                    .formatted(source.recipe().locale());
        }
        return source.evidence().containsKey(aspect)
                ? "The source's library (version %s) and this query node's give different answers."
                        .formatted(source.version().isEmpty() ? "unknown" : source.version())
                : "Capture has not compared this with the source. It does for every collation that the database uses"
                        + " or has created, if its own machine has the locale.";
    }

    private PgException refusal(String what) {
        return PgException.unsupported(what + " under " + this)
                .withHint("COLLATE \"C\" goes by bytes, and is always available.");
    }

    @Override
    public String toString() {
        return source.id() == Collations.DEFAULT
                ? "the database's collation \"%s\"".formatted(source.recipe().locale())
                : "collation \"%s\"".formatted(source.name());
    }
}
