package io.tidewater.dialect;

import io.tidewater.dialect.literal.Template;
import io.tidewater.dialect.literal.Variation;
import io.tidewater.pgsql.PgException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A translation, and the values of the parameters that stand for its statement's literals. */
record Translated(Translation translation, List<String> literals) {
    static Translated asWritten(Translator.Request request) {
        return new Translated(Translator.translate(request), List.of());
    }

    /** As for a statement whose literals have all varied. */
    static Translated withParameters(Translator.Request request) {
        Template template = Template.of(request.sql()).orElseThrow();
        var variation = new Variation(template);
        for (String suffix : List.of("1", "2", "3", "4", "5")) {
            var _ = variation.add(new Template(
                    template.skeleton(),
                    template.literals().stream()
                            .map(it -> new Template.Literal(it.kind(), it.source() + suffix, it.gap()))
                            .toList()));
        }
        for (Variation.Choice choice = variation.add(template); choice.parameters() > 0; ) {
            Variation.Filled filled = choice.fill(request);
            try {
                Translator.Shared shared = Translator.share(filled.request());
                BitSet rejected = shared.literals().rejected(filled.values());
                if (rejected.isEmpty()) {
                    return new Translated(shared.translation(), filled.values());
                }
                choice = choice.without(rejected);
            } catch (PgException _) {
                choice.pinObstacles(request);
                choice = variation.add(template);
            }
        }
        return asWritten(request);
    }

    Execution withLiterals(Execution given) {
        return literals.isEmpty()
                ? given
                : new FixedExecution(Stream.concat(
                                IntStream.range(0, translation.parameterTypes().size())
                                        .mapToObj(given::parameter),
                                literals.stream())
                        .toList());
    }
}
