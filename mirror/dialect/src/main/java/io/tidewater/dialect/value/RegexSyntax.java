package io.tidewater.dialect.value;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.tidewater.base.Work;
import io.tidewater.dialect.collation.Aspect;
import io.tidewater.dialect.collation.Collation;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rewrites a PostgreSQL regular expression in Java's syntax, and notes what decides the extent of its matches. */
final class RegexSyntax {
    private static final Pattern QUANTIFIER = Pattern.compile("(?:[*+?]|\\{\\d+(?:,\\d*)?})(\\??)");
    private static final Pattern GROUP = Pattern.compile("\\((?:\\?(?:[:=!]|<[=!]))?");
    private static final Pattern CHOICE_OF_WORDS =
            Pattern.compile("(?<!\\\\)\\((?:\\?:)?((?:[\\w|&/ ,;:=#@-]|\\\\[.?]|(?<=\\|)\\$(?=\\)))+)\\)");
    private static final Pattern OPTIONAL = Pattern.compile("[*?]|\\{0+[,}]");
    private static final Pattern TWICE_OR_MORE = Pattern.compile("\\{0*(?:[2-9]|[1-9]\\d)");
    private static final Pattern COUNT = Pattern.compile("\\{\\d");
    private static final Pattern TOO_MANY = Pattern.compile("[1-9]\\d{3}|[3-9]\\d\\d|2[6-9]\\d|25[6-9]");
    private static final Pattern LOOKAROUND = Pattern.compile("\\(\\?<?[=!]");
    private static final Pattern NEVER = Pattern.compile("\\{0+(?:,0+)?}");
    private static final Pattern ANCHOR = Pattern.compile("[$^]|\\\\[AZmMyY]");
    private static final Pattern REFERENCE = Pattern.compile("\\\\[1-9]");
    private static final Pattern DIGIT = Pattern.compile("\\d");
    private static final Pattern NAMED_CLASS = Pattern.compile("\\[:(\\w+):]");

    private static final Pattern CAPTURE = Pattern.compile("(?<!\\\\)\\((?!\\?)");
    private static final Pattern FIXED_GROUP = Pattern.compile("\\([^()*+?{|]+\\)");

    /** A run of one class with a delimiter before or after it, as in {@code (\w+\.)}. */
    private static final Pattern DELIMITED_GROUP =
            Pattern.compile("\\((%1$s)?(\\\\[wd]|\\[[^]]+])[+*](%1$s)?\\)".formatted("\\\\\\p{Punct}|[ ,;:/@-]"));

    /** A repeated character or class, and then a repeated word, as in {@code a?(?:ab)?}. */
    private static final Pattern RUN_THEN_WORD =
            Pattern.compile("(\\\\[wdsWDS]|(?<!\\\\)\\w|\\[[^]]+])[*+?]\\(\\?:(\\w{2,})\\)[*+?]");

    /**
     * Always matches, but asks the text for its length if the matcher's bounds are transparent. One follows each choice,
     * so that backtracking which reads no character can be counted too.
     */
    static final String PROBE = "(?=)";

    private static final int LONG_SOURCE = 1000;

    private final String source;
    private final boolean newlines;
    private final boolean anyCase;
    private final Collation collation;
    private final Set<Aspect> classes = EnumSet.noneOf(Aspect.class);
    private final StringBuilder java = new StringBuilder();
    private int at;
    private int greedy;
    private int lazy;
    private boolean alternatives;
    private boolean startsLazy;

    /** The quantifiers since the innermost open group began, and whether groups and quantifiers nest. */
    private int quantifiersInGroup;

    private final RegexGroups groups = new RegexGroups();
    private final RegexEmptiness emptiness = new RegexEmptiness();

    /** The source of the last thing read, if that was a group. */
    private String lastGroup = "";

    private boolean canRepeat;
    private boolean repeatsCaptures;
    private boolean nests;
    private boolean repeatsVaryingGroup;

    /** @param newlines whether anchors match at line breaks, and wildcards do not cross them */
    RegexSyntax(String source, boolean newlines, boolean anyCase, Collation collation) {
        this.collation = collation;
        this.anyCase = anyCase;
        this.source = source;
        this.newlines = newlines;
        if (source.startsWith("***")) {
            throw PgException.unsupported("a regular expression that begins with ***");
        }
        // Java prepares to search for a literal beginning in a time that grows with the square of its length.
        java.append(source.length() > LONG_SOURCE ? PROBE : "");
        while (at < source.length()) {
            int before = java.length();
            next();
            Work.charge((long) Regex.BYTES_PER_COMPILED_CHARACTER * (java.length() - before));
        }
    }

    /** Those of the collation that the expression uses. */
    Set<Aspect> classes() {
        return classes;
    }

    String java() {
        return java.toString();
    }

    /** Whether the first match that Java finds can be shorter than the longest, which PostgreSQL takes. */
    boolean canFallShort() {
        return !startsLazy && (alternatives || greedy + lazy > 1);
    }

    /** In PostgreSQL the first quantifier decides for the whole expression whether it takes the shortest match. */
    boolean canRunLong() {
        return startsLazy && (alternatives || greedy + lazy > 1);
    }

    /** A group has a greediness of its own there, which is Java's only if it has one quantifier at most. */
    boolean hasUnclearExtent() {
        return lazy > 0 && (greedy > 0 || alternatives) && (nests || hasUnclearGroups());
    }

    /** The two divide a text among a group's repetitions in different ways, and so differ in what the last one holds. */
    boolean repeatsCaptures() {
        return repeatsCaptures;
    }

    /** PostgreSQL makes all that stands between two groups as long as it can, where Java lets a run spoil a word. */
    boolean letsRunSpoilWord() {
        return RUN_THEN_WORD.matcher(source).results().anyMatch(found -> {
            String one = new RegexSyntax(found.group(1), newlines, anyCase, collation).java();
            return found.group(2).matches(one + ".*") && !found.group(2).matches(one + "+");
        });
    }

    private boolean splitsOneWay(String group) {
        Matcher run = DELIMITED_GROUP.matcher(group);
        if (!run.matches() || (run.group(1) == null) == (run.group(3) == null)) {
            return FIXED_GROUP.matcher(group).matches();
        }
        String delimiter = Objects.requireNonNullElse(run.group(1), run.group(3));
        return !delimiter
                .substring(delimiter.length() - 1)
                .matches(new RegexSyntax(run.group(2), newlines, anyCase, collation).java());
    }

    /** PostgreSQL lets each group take the longest alternative that will do, and Java the first. */
    boolean hasUnclearGroups() {
        String rest = CHOICE_OF_WORDS.matcher(source).replaceAll(choice -> {
            List<String> words = Splitter.on('|').splitToList(Ascii.toLowerCase(choice.group(1)));
            if (newlines && words.contains("$")) {
                return "|";
            }
            return words.stream().allMatch(word -> beginsNoOther(word, words)) ? "" : "|";
        });
        return alternatives && rest.contains("|") && !source.matches("\\([^()]*\\)");
    }

    private static boolean beginsNoOther(String word, List<String> words) {
        Work.step(words.size());
        return words.stream().filter(other -> other.startsWith(word)).count() == 1;
    }

    private void next() {
        MatchResult quantifier = accept(QUANTIFIER);
        MatchResult opening = quantifier == null ? accept(GROUP) : null;
        String group = lastGroup;
        lastGroup = "";
        boolean operand = canRepeat;
        canRepeat = false;
        if (quantifier != null) {
            checkRepetition(quantifier.group(), operand);
            noteRepetition(quantifier.group());
            boolean fixed = quantifier.group().matches("\\{\\d+}");
            if (!fixed) {
                startsLazy |= greedy + lazy == 0
                        && !alternatives
                        && !quantifier.group(1).isEmpty();
                nests |= groups.anyIsOpen() && ++quantifiersInGroup > 1;
            }
            repeatsCaptures |= !quantifier.group().startsWith("?")
                    && CAPTURE.matcher(group).find()
                    && !splitsOneWay(group);
            if (!group.isEmpty() && OPTIONAL.matcher(quantifier.group()).lookingAt()) {
                groups.makeLastOptional();
            }
            repeatsVaryingGroup |= CAPTURE.matcher(group).find() && !splitsOneWay(group);
            nests |= !group.isEmpty() || quantifier.group().matches("\\{\\d+}\\?");
            greedy += !fixed && quantifier.group(1).isEmpty() ? 1 : 0;
            lazy += quantifier.group(1).length();
            java.append(quantifier.group()).append(PROBE);
        } else if (opening != null) {
            if (source.startsWith("?", at)) {
                throw PgException.unsupported("an option inside a regular expression");
            }
            nests |= groups.anyIsOpen();
            quantifiersInGroup = 0;
            java.append(groups.open(opening));
            emptiness.open(groups.openNumber(), groups.inLookaround());
        } else {
            int start = at;
            if (begins(COUNT, start)) {
                throw invalid("invalid repetition count(s)");
            }
            int c = read();
            alternatives |= c == '|';
            if (c == '|') {
                groups.beginAlternative();
                emptiness.endAlternative();
            } else if (c == ')' && groups.anyIsOpen()) {
                lastGroup = source.substring(groups.close(), at);
                emptiness.close();
            } else if (!begins(REFERENCE, start)) {
                emptiness.addPart(!begins(ANCHOR, start));
            }
            canRepeat = c != '|'
                    && !begins(ANCHOR, start)
                    && !LOOKAROUND.matcher(lastGroup).lookingAt();
            java.append(
                    switch (c) {
                        case '\\' -> escape(false);
                        case '[' -> bracket();
                        case '$' -> newlines ? "(?=\\n|\\z)" : "\\z";
                        case '^' -> newlines ? "(?<![^\\n])" : "^";
                        case '.' -> newlines ? "[^\\n]" : ".";
                        case '|' -> "|" + PROBE;
                        case ')' -> ")";
                        default -> characters(c, c);
                    });
        }
    }

    /** Java would repeat nothing, an anchor or another quantifier, and any number of times. */
    private static void checkRepetition(String quantifier, boolean hasOperand) {
        if (!hasOperand) {
            throw invalid("quantifier operand invalid");
        }
        if (TOO_MANY.matcher(quantifier).find()) {
            throw invalid("invalid repetition count(s)");
        }
    }

    /** With a back reference in a group, PostgreSQL fails to match if it must repeat the group for no text. */
    private void noteRepetition(String quantifier) {
        if (emptiness.lastIsGroupWithReference()
                && (NEVER.matcher(quantifier).lookingAt()
                        || (emptiness.lastCanBeEmpty()
                                && TWICE_OR_MORE.matcher(quantifier).lookingAt()))) {
            throw PgException.unsupported(
                    "counting the repetitions of a group that has a back reference and can be empty");
        }
        repeatsVaryingGroup |= emptiness.lastIsGroupWithReference() && emptiness.lastCanBeEmpty();
        if (OPTIONAL.matcher(quantifier).lookingAt()) {
            emptiness.makeLastOptional();
        }
    }

    private boolean begins(Pattern pattern, int start) {
        return pattern.matcher(source).region(start, source.length()).lookingAt();
    }

    private String bracket() {
        var set = new StringBuilder("[");
        boolean negated = source.startsWith("^", at);
        at += negated ? 1 : 0;
        set.append(negated ? (newlines ? "^\\n" : "^") : "");
        for (int first = at; at == first || !source.startsWith("]", at); ) {
            MatchResult named = accept(NAMED_CLASS);
            if (named != null) {
                set.append(namedClass(anyCase && named.group(1).matches("upper|lower") ? "alpha" : named.group(1)));
            } else if (source.startsWith("[.", at) || source.startsWith("[=", at) || source.startsWith("[:", at)) {
                throw PgException.unsupported("this bracket expression in a regular expression");
            } else {
                int c = read();
                set.append(
                        c == '\\' && Character.isLetterOrDigit(peek()) ? escape(true) : range(c == '\\' ? read() : c));
            }
        }
        at++;
        return set + "]";
    }

    /** One character of a bracket expression, or the range that it begins. */
    private String range(int first) {
        if (peek() != '-' || source.startsWith("-]", at)) {
            return characters(first, first);
        }
        at++;
        int last = read();
        if (last == '\\' || last == '[') {
            throw PgException.unsupported("a range that ends in an escape or a bracket");
        }
        if (last < first || (peek() == '-' && !source.startsWith("-]", at))) {
            throw invalid("invalid character range");
        }
        return characters(first, last);
    }

    /** Java's own way to ignore case would also let i match the Turkish dotless one, and σ match ς. */
    private String characters(int first, int last) {
        if (first == last) {
            int[] cases = anyCase ? collation.cases(first) : new int[] {first, first};
            return cases[0] != cases[1] ? "[" + literal(cases[0]) + literal(cases[1]) + "]" : literal(first);
        }
        String otherCases = IntStream.rangeClosed(first, anyCase ? last : -1)
                .flatMap(c -> IntStream.of(collation.cases(c)))
                .filter(c -> c < first || c > last)
                .mapToObj(RegexSyntax::literal)
                .collect(Collectors.joining());
        return literal(first) + "-" + literal(last) + otherCases;
    }

    private int peek() {
        return at < source.length() ? source.codePointAt(at) : 0;
    }

    private String members(Aspect name) {
        classes.add(name);
        return collation.members(name);
    }

    private String word() {
        return "[" + members(Aspect.ALNUM) + "_]";
    }

    private String wordStart() {
        return "(?<!" + word() + ")(?=" + word() + ")";
    }

    private String wordEnd() {
        return "(?<=" + word() + ")(?!" + word() + ")";
    }

    private String namedClass(String name) {
        return switch (name) {
            case "alpha", "alnum", "digit", "upper", "lower", "space", "punct" ->
                members(Aspect.valueOf(Ascii.toUpperCase(name)));
            case "word" -> word();
            case "blank" -> " \\t";
            case "xdigit" -> "\\p{XDigit}";
            case "ascii" -> "\\p{ASCII}";
            default -> throw PgException.unsupported("the character class " + name);
        };
    }

    private String escape(boolean inBracket) {
        int c = read();
        if (!Character.isLetterOrDigit(c) || c > Ascii.MAX) {
            return characters(c, c);
        }
        if (inBracket && "dDsSwWafnrt".indexOf(c) < 0) {
            throw PgException.unsupported("\\" + Character.toString(c) + " in a bracket expression");
        }
        return switch (c) {
            case 'd' -> members(Aspect.DIGIT);
            case 'D' -> "[^" + members(Aspect.DIGIT) + "]";
            case 'a', 'f', 'n', 'r', 't', 'A' -> "\\" + Character.toString(c);
            case 's' -> members(Aspect.SPACE);
            case 'S' -> "[^" + members(Aspect.SPACE) + "]";
            case 'w' -> word();
            case 'W' -> "[^" + word() + "]";
            case 'm' -> wordStart();
            case 'M' -> wordEnd();
            case 'y' -> "(?:" + wordStart() + "|" + wordEnd() + ")";
            case 'Y' -> "(?!" + wordStart() + "|" + wordEnd() + ")";
            case 'Z' -> "\\z";
            case 'b' -> literal('\b');
            case 'B' -> literal('\\');
            case '1', '2', '3', '4', '5', '6', '7', '8', '9' -> backReference(c);
            default -> throw PgException.unsupported("\\" + Character.toString(c) + " in a regular expression");
        };
    }

    /** Java forgets a repetition that matched nothing, and may divide a text among the others in another way. */
    private String backReference(int digit) {
        if (accept(DIGIT) != null) {
            throw PgException.unsupported("an octal escape or a back reference past \\9 in a regular expression");
        }
        if (!groups.canBeReferredTo(digit - '0')) {
            throw invalid("invalid backreference number");
        }
        // PostgreSQL then fails to match, where Java takes the reference no times.
        if (groups.canBeSkipped(digit - '0') && begins(OPTIONAL, at)) {
            throw PgException.unsupported("an optional back reference to a group that is itself optional");
        }
        if (repeatsVaryingGroup) {
            throw PgException.unsupported("a back reference after a group that repeats and whose length varies");
        }
        emptiness.addReference(digit - '0');
        return (anyCase ? "(?iu:\\" : "(?:\\") + Character.toString(digit) + ")";
    }

    private static String literal(int c) {
        return "\\x{" + Integer.toHexString(c) + "}";
    }

    private int read() {
        if (at >= source.length()) {
            throw invalid("it ends too early");
        }
        int c = source.codePointAt(at);
        at += Character.charCount(c);
        return c;
    }

    private @Nullable MatchResult accept(Pattern token) {
        Matcher matcher = token.matcher(source).region(at, source.length());
        if (!matcher.lookingAt()) {
            return null;
        }
        at = matcher.end();
        return matcher;
    }

    static PgException invalid(String reason) {
        return new PgException(SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
    }
}
