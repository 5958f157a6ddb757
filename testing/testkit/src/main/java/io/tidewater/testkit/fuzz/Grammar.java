package io.tidewater.testkit.fuzz;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tidewater.testkit.corpus.Corpus;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The rules of the {@code .grammar} files beside this class. {@code query.grammar} explains their notation. */
final class Grammar {
    private static final Pattern RULE = Pattern.compile("(@?)(\\w+)(\\+?): (.*)");
    private static final Pattern WEIGHTED = Pattern.compile("(\\d+)\\* (.*)");
    static final Grammar ALL = new Grammar();

    private final ListMultimap<String, String> ends = ArrayListMultimap.create();
    private final ListMultimap<String, String> branches = ArrayListMultimap.create();

    private Grammar() {
        read("query");
        read("sessions");
    }

    /** The forms that use up no depth. */
    List<String> ends(String kind) {
        Preconditions.checkArgument(ends.containsKey(kind), "The grammar has no form that ends a <%s>", kind);
        return ends.get(kind);
    }

    List<String> branches(String kind) {
        return branches.containsKey(kind) ? branches.get(kind) : List.of();
    }

    private void read(String file) {
        for (String line :
                Corpus.resource(Grammar.class, file + ".grammar").lines().toList()) {
            if (line.startsWith("include ")) {
                read(line.substring("include ".length()));
            } else if (!line.isBlank() && !line.startsWith("#")) {
                Matcher rule = RULE.matcher(line);
                Preconditions.checkArgument(rule.matches(), "Not a rule, in %s.grammar: %s", file, line);
                List<String> kinds = rule.group(1).isEmpty()
                        ? List.of(rule.group(2))
                        : ends(rule.group(2)).stream().distinct().toList();
                kinds.forEach(kind -> add(
                        rule.group(3).isEmpty() ? ends : branches,
                        kind,
                        rule.group(4).replace("${K}", kind)));
            }
        }
    }

    private static void add(ListMultimap<String, String> rules, String kind, String forms) {
        for (String form : Splitter.on(" | ").split(forms)) {
            Matcher weighted = WEIGHTED.matcher(form);
            rules.putAll(
                    kind,
                    weighted.matches()
                            ? Collections.nCopies(Integer.parseInt(weighted.group(1)), weighted.group(2))
                            : List.of(form));
        }
    }
}
