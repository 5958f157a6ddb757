package io.tidewater.dialect.literal;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import io.tidewater.base.Work;
import io.tidewater.dialect.Translator;
import io.tidewater.dialect.function.Decimals;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How the literals have differed among the statements of one {@linkplain Template#skeleton skeleton}, and so which of them become
 * parameters. An {@linkplain LiteralSite#isOpenEnded open-ended} one does at its second value. Any other first gets a
 * translation for each of a few values, since a plan may do better with a constant.
 *
 * <p>Literals that have always been equal are a <em>group</em>, which is known by its first. They are one parameter, so an
 * expression is still the same in GROUP BY as in the select list.
 */
public final class Variation {
    private static final int MAX_CONSTANT_VALUES = 4;
    private static final int MAX_REMEMBERED_LENGTH = 64;
    private static final int MAX_PARAMETERS = 256;
    /** Each costs a translation. */
    private static final int MAX_SUSPECTS = 16;

    /** @param clientParameters the highest number of a parameter that the text itself has */
    private record Syntax(List<LiteralSite> sites, int clientParameters) {}

    /** A request, and the values of the parameters that stand for literals. */
    public record Filled(Translator.Request request, List<String> values) {}

    /** All that has been learned, for statements that bring nothing new. It is never changed, and so needs no lock. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Learned(int[] groupOf, List<List<String>> constants, BitSet chosen) {
        boolean covers(Template template) {
            for (int i = 0; i < groupOf.length; i++) {
                String source = template.source(i);
                if (!source.equals(template.source(groupOf[i]))
                        || !(constants.get(i).isEmpty() || constants.get(i).contains(source))) {
                    return false;
                }
            }
            return true;
        }
    }

    private record Member(int group, String source) {}

    /** One statement's groups, and those that are to be parameters. */
    public final class Choice {
        private final Template template;
        private final int[] groupOf;
        private final BitSet chosen;

        private Choice(Template template, int[] groupOf, BitSet chosen) {
            this.template = template;
            this.groupOf = groupOf;
            this.chosen = chosen;
        }

        public int parameters() {
            return chosen.cardinality();
        }

        /** With constants in place of these parameters, which are counted from 0. */
        public Choice without(BitSet parameters) {
            var rest = new BitSet();
            rest.or(chosen);
            int[] groupOfParameter = chosen.stream().toArray();
            parameters.stream().forEach(parameter -> rest.clear(groupOfParameter[parameter]));
            return new Choice(template, groupOf, rest);
        }

        /** For a statement that cannot be translated with these parameters. Those to blame stay constants in later ones. */
        public void pinObstacles(Translator.Request written) {
            var obstacles = new BitSet();
            chosen.stream()
                    .limit(MAX_SUSPECTS)
                    .filter(group -> !isTranslatableWith(group, written))
                    .forEach(obstacles::set);
            synchronized (Variation.this) {
                pinned.or(obstacles.isEmpty() ? chosen : obstacles);
                learned = null;
            }
        }

        private boolean isTranslatableWith(int group, Translator.Request written) {
            var alone = new BitSet();
            alone.set(group);
            try {
                var _ = Work.briefly(() -> Translator.share(
                        new Choice(template, groupOf, alone).fill(written).request()));
                return true;
            } catch (PgException _) {
                return false;
            }
        }

        public Filled fill(Translator.Request written) {
            List<LiteralSite> sites = syntax.get().sites;
            List<Integer> oids = new ArrayList<>(written.parameterOids());
            oids.addAll(Collections.nCopies(Math.max(0, syntax.get().clientParameters - oids.size()), 0));
            String skeleton = template.skeleton();
            var sql = new StringBuilder(skeleton.length() + 16 * groupOf.length);
            List<String> values = new ArrayList<>();
            List<SqlType> types = new ArrayList<>();
            int[] numbers = new int[groupOf.length];
            int copied = 0;
            for (int i = 0; i < groupOf.length; i++) {
                Template.Literal literal = template.literals().get(i);
                LiteralSite site = sites.get(i);
                if (chosen.get(i)) {
                    values.add(literal.value());
                    types.add(typeOf(literal, site));
                    numbers[i] = oids.size() + values.size();
                }
                int start = literal.gap() - site.typeLength();
                // A quote needs no space between it and a word, but a parameter does.
                if (!chosen.get(groupOf[i])) {
                    sql.append(skeleton, copied, literal.gap()).append(literal.source());
                } else if (site.typeLength() == 0) {
                    sql.append(skeleton, copied, start)
                            .append(isInWord(skeleton, start - 1) ? " $" : "$")
                            .append(numbers[groupOf[i]])
                            .append(isInWord(skeleton, start + Template.GAP_LENGTH) ? " " : "");
                } else {
                    sql.append(skeleton, copied, start)
                            .append("CAST($")
                            .append(numbers[groupOf[i]])
                            .append(" AS ")
                            .append(skeleton.substring(start, literal.gap()).strip())
                            .append(')');
                }
                copied = literal.gap() + Template.GAP_LENGTH;
            }
            sql.append(skeleton, copied, skeleton.length());
            return new Filled(
                    new Translator.Request(sql.toString(), oids, written.conventions(), written.catalog(), types),
                    values);
        }
    }

    private final Supplier<Syntax> syntax;
    private final int characters;
    /** By literal, the values that it has had as a constant, or none once it varies. */
    private final List<List<String>> seen = new ArrayList<>();

    private final BitSet varying = new BitSet();
    private final BitSet pinned = new BitSet();
    /** It is replaced, never changed. */
    private int[] groups;

    private volatile @Nullable Learned learned;

    /** @param first a statement that has been translated */
    public Variation(Template first) {
        syntax = Suppliers.memoize(() -> new Syntax(LiteralSite.of(first), highestParameter(first.sql())));
        first.literals().forEach(literal -> seen.add(new ArrayList<>(List.of(literal.source()))));
        characters = first.skeleton().length()
                + first.literals().stream()
                        .mapToInt(literal ->
                                literal.source().length() + (MAX_CONSTANT_VALUES + 1) * MAX_REMEMBERED_LENGTH)
                        .sum();
        groups = divided(new int[seen.size()], first);
    }

    /** Learns from one more statement of the skeleton. */
    public Choice add(Template template) {
        Learned known = learned;
        if (known == null || !known.covers(template)) {
            known = learn(template);
        }
        return new Choice(template, known.groupOf, known.chosen);
    }

    private Learned learn(Template template) {
        List<LiteralSite> sites = syntax.get().sites;
        synchronized (this) {
            for (int i = 0; i < groups.length; i++) {
                String source = template.source(i);
                if (!source.equals(template.source(groups[i]))) {
                    groups = divided(groups, template);
                    // Whatever kept a group constant may have left it.
                    pinned.clear();
                }
                if (!varying.get(i) && !seen.get(i).contains(source)) {
                    seen.get(i).add(source);
                    if (sites.get(i).isOpenEnded()
                            || seen.get(i).size() > MAX_CONSTANT_VALUES
                            || source.length() > MAX_REMEMBERED_LENGTH) {
                        varying.set(i);
                        seen.get(i).clear();
                    }
                }
            }
            var chosen = new BitSet();
            for (int i = varying.nextSetBit(0); i >= 0; i = varying.nextSetBit(i + 1)) {
                chosen.set(groups[i]);
            }
            for (int i = 0; i < groups.length; i++) {
                if (sites.get(i).isSyntax()) {
                    chosen.clear(groups[i]);
                }
            }
            chosen.andNot(pinned);
            var now = new Learned(
                    groups,
                    seen.stream().<List<String>>map(List::copyOf).toList(),
                    chosen.cardinality() > MAX_PARAMETERS ? new BitSet() : chosen);
            learned = now;
            return now;
        }
    }

    /** An upper bound of what it keeps. */
    public int characters() {
        return characters;
    }

    private static int[] divided(int[] groups, Template template) {
        Map<Member, Integer> firsts = new HashMap<>();
        int[] finer = new int[groups.length];
        for (int i = 0; i < finer.length; i++) {
            finer[i] = firsts.merge(new Member(groups[i], template.source(i)), i, Math::min);
        }
        return finer;
    }

    private static int highestParameter(String sql) {
        return Lexer.tokenize(sql).stream()
                .filter(token -> token.kind() == Token.Kind.PARAMETER)
                .mapToInt(token -> Integer.parseInt(token.text()))
                .max()
                .orElse(0);
    }

    private static boolean isInWord(String text, int at) {
        return at >= 0 && at < text.length() && " (),;:[]+-*/<>=~!@#%^&|`?".indexOf(text.charAt(at)) < 0;
    }

    /** Arithmetic is far cheaper on a number of known digits. A comparison is not, and its values have any. */
    private static SqlType typeOf(Template.Literal literal, LiteralSite site) {
        String source = literal.source();
        if (literal.kind() == Token.Kind.STRING) {
            return SqlType.UNKNOWN;
        }
        Long whole = Longs.tryParse(source);
        if (whole != null) {
            return whole <= Integer.MAX_VALUE ? SqlType.INT4 : SqlType.INT8;
        }
        return site.isOpenEnded()
                        || source.length() > SqlType.MAX_FIXED_DIGITS
                        || source.contains("e")
                        || source.contains("E")
                ? SqlType.NUMERIC
                : Decimals.tighten(new Expr.Constant(new BigDecimal(source), SqlType.NUMERIC))
                        .type();
    }
}
