package io.tidewater.dialect.collation;

import com.ibm.icu.text.Collator;
import com.ibm.icu.text.RawCollationKey;
import com.ibm.icu.text.RuleBasedCollator;
import com.ibm.icu.util.ULocale;
import java.util.Optional;

/** The order of an ICU locale in ICU4J, which needs nothing of the machine. */
final class IcuOrder implements Order {
    /** A shared collator would take a lock for each key. */
    @SuppressWarnings("ThreadLocalUsage") // There is one order for each collation in use.
    private final ThreadLocal<Collator> collators;

    /** The same for the first level alone. */
    @SuppressWarnings("ThreadLocalUsage")
    private final ThreadLocal<Collator> ofLetters;

    private IcuOrder(Collator frozen) {
        ofLetters = ThreadLocal.withInitial(() -> {
            var collator = (RuleBasedCollator) frozen.cloneAsThawed();
            collator.setStrength(Collator.PRIMARY);
            collator.setCaseLevel(false);
            return collator;
        });
        collators = ThreadLocal.withInitial(frozen::cloneAsThawed);
    }

    /** Empty if this release of ICU rejects the locale's options or the rules. */
    static Optional<Order> open(String locale, String rules) {
        return collator(locale, rules).map(collator -> new IcuOrder(collator.freeze()));
    }

    static Optional<RuleBasedCollator> collator(String locale, String rules) {
        try {
            var standard = (RuleBasedCollator) Collator.getInstance(new ULocale(locale));
            return Optional.of(rules.isEmpty() ? standard : new RuleBasedCollator(standard.getRules() + rules));
        } catch (Exception _) {
            return Optional.empty();
        }
    }

    @Override
    public String key(String text) {
        RawCollationKey raw = collators.get().getRawCollationKey(text, null);
        return asText(raw.bytes, raw.size);
    }

    /** Beyond the first level ICU4J's comparison can contradict its keys and PostgreSQL: it puts Éße before eßÉ. */
    @Override
    public int compare(String left, String right) {
        int found = ofLetters.get().compare(left, right);
        return found != 0 ? found : Order.super.compare(left, right);
    }

    /** The key's one zero, at its end, becomes {@link #END}. */
    static String asText(byte[] bytes, int size) {
        char[] key = new char[size];
        for (int i = 0; i < key.length; i++) {
            key[i] = (char) (Byte.toUnsignedInt(bytes[i]) + END);
        }
        return new String(key);
    }
}
