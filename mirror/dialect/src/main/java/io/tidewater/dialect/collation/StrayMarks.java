package io.tidewater.dialect.collation;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.Collator;
import com.ibm.icu.text.RuleBasedCollator;
import java.util.function.Predicate;

/**
 * Finds the texts that have no one place in an ICU order. ICU compares two texts from where they first differ, and steps
 * back only over combining characters. Where it ignores punctuation or compares accents backward, an accent's weight
 * depends on what comes before that point, so the comparison contradicts the keys, and even itself.
 */
final class StrayMarks implements Predicate<String> {
    static final Predicate<String> NONE = _ -> false;

    private final boolean backward;
    private final Repertoire withoutLetter;
    private final Repertoire accents;
    private final Repertoire punctuation;

    private StrayMarks(RuleBasedCollator collator) {
        backward = collator.isFrenchCollation();
        withoutLetter = ignored(collator, Collator.PRIMARY, false);
        Repertoire invisible = ignored(collator, Collator.TERTIARY, false);
        accents = withoutLetter.filter(c -> !invisible.contains(c));
        punctuation = ignored(collator, Collator.PRIMARY, true);
    }

    static Predicate<String> under(Recipe recipe) {
        if (recipe.provider() != Recipe.Provider.ICU) {
            return NONE;
        }
        return IcuOrder.collator(recipe.locale(), recipe.rules())
                .filter(collator -> collator.isFrenchCollation() || collator.isAlternateHandlingShifted())
                .<Predicate<String>>map(StrayMarks::new)
                .orElse(NONE);
    }

    private static Repertoire ignored(RuleBasedCollator collator, int strength, boolean shifted) {
        RuleBasedCollator changed = collator.cloneAsThawed();
        changed.setStrength(strength);
        changed.setCaseLevel(false);
        changed.setAlternateHandlingShifted(shifted);
        return Repertoire.BROAD.filter(c -> changed.equals(Character.toString(c), ""));
    }

    @Override
    public boolean test(String text) {
        boolean contextMatters = backward;
        boolean cutOff = false;
        for (int at = 0; at < text.length(); ) {
            int c = text.codePointAt(at);
            at += Character.charCount(c);
            if (withoutLetter.contains(c)) {
                cutOff |= UCharacter.getCombiningClass(c) == 0;
                if (contextMatters && cutOff && accents.contains(c)) {
                    return true;
                }
            } else {
                contextMatters = backward || punctuation.contains(c);
                cutOff = false;
            }
        }
        return false;
    }
}
