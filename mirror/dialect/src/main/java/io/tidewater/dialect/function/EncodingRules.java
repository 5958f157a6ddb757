package io.tidewater.dialect.function;

import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Derivation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.JsonEdits;
import io.tidewater.dialect.value.JsonValue;
import io.tidewater.dialect.value.SourceEncoding;
import io.tidewater.dialect.value.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Fits the functions that depend on bytes or character codes to a source whose encoding is not UTF-8. */
final class EncodingRules {
    /** By name and number of arguments. The other forms are built on these, and must not be fitted a second time. */
    private static final Set<String> REGEXES = Set.of(
            "regexp_like/3",
            "regexp_match/3",
            "#regexp_capture/2",
            "#matches/3",
            "regexp_count/2",
            "regexp_substr/4",
            "regexp_instr/4",
            "regexp_replace/4",
            "regexp_split_to_array/3");

    /** Likewise the rest of those that count characters or take them one by one. */
    private static final Set<String> BY_CHARACTER = Set.of(
            "reverse/1",
            "translate/3",
            "lpad/3",
            "rpad/3",
            "strpos/2",
            "position/2",
            "#from/2",
            "substr/3",
            "left/2",
            "right/2",
            "overlay/4",
            "btrim/2",
            "ltrim/2",
            "rtrim/2",
            "#characters/1",
            "#format/3");

    private EncodingRules() {}

    static void define(FunctionTable table) {
        table.scalar("#source_bytes(text, text) bytea")
                .java((String text, String encoding) ->
                        ValueText.bytea(SourceEncoding.named(encoding).bytes(text)));
        table.scalar("#source_size(text, text) int4")
                .java((String text, String encoding) ->
                        SourceEncoding.named(encoding).bytes(text).length);
        table.scalar("#source_ascii(text, text) int4")
                .java((String text, String encoding) ->
                        SourceEncoding.named(encoding).firstByte(text));
        table.scalar("#source_chr(int4, text) text")
                .java((Long code, String encoding) ->
                        SourceEncoding.named(encoding).character(code));
        table.scalar("#source_bytea(text, text) text")
                .java((String text, String encoding) ->
                        SourceEncoding.named(encoding).byteaInput(text));
        table.scalar("#source_name(text, text) name")
                .java((String text, String encoding) ->
                        SourceEncoding.named(encoding).nameOf(text));
        table.scalar("#source_regex(text, text) text")
                .java((String pattern, String encoding) ->
                        SourceEncoding.named(encoding).regex(pattern));
        table.scalar("#source_jsonb(jsonb, text) jsonb")
                .java((String json, String encoding) ->
                        JsonEdits.sorted(new JsonValue(json), SourceEncoding.named(encoding)::compareKeys));
        table.scalar("#spread(text) text").java((String text) -> SourceEncoding.spread(text));
        table.scalar("#gather(text) text").java((String text) -> SourceEncoding.gather(text));
    }

    static Overload fit(SourceEncoding encoding, String name, Overload overload) {
        if (encoding.isUtf8()) {
            return overload;
        }
        Overload.Builder usual = overload.builder();
        return new Overload(
                overload.role(),
                overload.parameters(),
                overload.variadic(),
                site -> encoding.isRaw() ? raw(encoding, name, usual, site) : converted(encoding, name, usual, site));
    }

    /** Whether a literal must be read by the functions that are fitted here. */
    static boolean affects(SourceEncoding encoding, String literal, SqlType type) {
        return !encoding.isUtf8()
                && switch (type.scalar().kind()) {
                    case BYTEA, NAME -> !SourceEncoding.isAscii(literal);
                    case JSONB -> !SourceEncoding.isAscii(literal) || literal.contains("\\u");
                    default -> false;
                };
    }

    private static Expr converted(SourceEncoding encoding, String name, Overload.Builder usual, Site site) {
        Expr named = Expr.text(encoding.name());
        if (name.equals("chr")) {
            return site.call("#source_chr", site.at(0), named);
        } else if (!takesText(site)) {
            return usual.build(site);
        } else if (REGEXES.contains(form(name, site))) {
            return usual.build(replacing(site, 1, site.call("#source_regex", site.at(1), named)));
        }
        return switch (name) {
            case "octet_length" -> site.call("#source_size", text(site.at(0)), named);
            case "md5" ->
                Derivation.of(site.at(0)).mark(site.call("md5", site.call("#source_bytes", site.at(0), named)));
            case "ascii" -> site.call("#source_ascii", site.at(0), named);
            case "#read_bytea" -> usual.build(replacing(site, 0, site.call("#source_bytea", site.at(0), named)));
            case "#read_jsonb" -> site.call("#source_jsonb", usual.build(site), named);
            case "#read_name" -> site.call("#source_name", site.at(0), named);
            default -> usual.build(site);
        };
    }

    /** The source's bytes are the mirror's, but each is a character there. */
    private static Expr raw(SourceEncoding encoding, String name, Overload.Builder usual, Site site) {
        if (takesText(site) && goesByCharacter(name, site)) {
            List<Expr> spread = site.arguments().stream()
                    .map(each -> onTexts(site, "#spread", each))
                    .toList();
            return onTexts(site, "#gather", usual.build(new Site(site.functions(), spread, site.clauses())));
        }
        return switch (name) {
            case "length", "char_length", "character_length" -> site.call("octet_length", site.at(0));
            case "ascii", "chr", "#read_name" -> converted(encoding, name, usual, site);
            default -> usual.build(site);
        };
    }

    private static boolean goesByCharacter(String name, Site site) {
        return switch (name) {
            case "~~", "~~*" -> !(site.at(1).constant() instanceof String pattern) || pattern.contains("_");
            case "substring" ->
                site.arguments().size() == 3 && site.at(1).type().kind().isInteger();
            default -> REGEXES.contains(form(name, site)) || BY_CHARACTER.contains(form(name, site));
        };
    }

    private static Expr onTexts(Site site, String function, Expr value) {
        if (value.type().is(Kind.ARRAY)) {
            return Expr.Each.of(value, element -> onTexts(site, function, element));
        }
        return value.type().kind().isString() ? site.call(function, text(value)) : value;
    }

    private static boolean takesText(Site site) {
        return !site.arguments().isEmpty() && site.at(0).type().kind().isString();
    }

    private static String form(String name, Site site) {
        return name + "/" + site.arguments().size();
    }

    /** A character value keeps its padding. */
    private static Expr text(Expr value) {
        return Core.relabel(value, SqlType.TEXT);
    }

    private static Site replacing(Site site, int index, Expr argument) {
        List<Expr> arguments = new ArrayList<>(site.arguments());
        arguments.set(index, argument);
        return new Site(site.functions(), arguments, site.clauses());
    }
}
