package io.tidewater.executor.operator;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the steps of a query have done in all its runs, on any threads. A query has them only if it is compiled for that. */
public final class StepCounts {
    /** Those that no other step reads yet. */
    private final List<Step> tops = new ArrayList<>();

    private static final class Step implements Operator {
        private final String name;
        private final Operator counted;
        private final List<Step> inputs;
        private final Set<Integer> scans;
        private final LongAdder loops = new LongAdder();
        private final LongAdder rows = new LongAdder();
        private final LongAdder nanos = new LongAdder();

        Step(String name, Operator counted, List<Step> inputs, Set<Integer> scans) {
            this.name = name;
            this.counted = counted;
            this.inputs = inputs;
            this.scans = scans;
        }

        @Override
        public RowSet run(QueryRun run, RowSet outer, @Nullable Prefix prefix) {
            long start = System.nanoTime();
            RowSet result = counted.run(run, outer, prefix);
            nanos.add(System.nanoTime() - start + (run.streamsOneOf(scans) ? run.blockNanos() : 0));
            // Each block gets the same held rows.
            if (result.shared() == null || loops.sum() == 0) {
                loops.increment();
                rows.add(result.size());
            }
            return result;
        }

        Stream<Step> highestRun() {
            return loops.sum() > 0 ? Stream.of(this) : inputs.stream().flatMap(Step::highestRun);
        }

        void describe(String indent, List<String> lines) {
            lines.add(
                    loops.sum() == 0
                            ? indent + "->  " + name + "  (never executed)"
                            : String.format(
                                    Locale.ROOT,
                                    "%s->  %s  (time=%.3f ms rows=%d loops=%d)",
                                    indent,
                                    name,
                                    nanos.sum() / 1e6,
                                    rows.sum(),
                                    loops.sum()));
            inputs.forEach(input -> input.describe(indent + "      ", lines));
        }
    }

    int mark() {
        return tops.size();
    }

    /** @param mark from before its inputs were compiled */
    Operator count(String name, Operator step, int mark, Set<Integer> scans) {
        List<Step> inputs = tops.subList(mark, tops.size());
        var counted = new Step(name, step, List.copyOf(inputs), scans);
        inputs.clear();
        tops.add(counted);
        return counted;
    }

    /** Each step above those that it reads. A node that has computed only a share begins with those that it ran. */
    public List<String> lines() {
        List<String> lines = new ArrayList<>();
        tops.stream().flatMap(Step::highestRun).forEach(top -> top.describe("  ", lines));
        return lines;
    }
}
