package io.tidewater.query.spread;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.divide.Division;
import io.tidewater.dialect.divide.Divisions;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.query.plan.QueryPlan;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The ways to divide one plan. It keeps that plan's translation alive, but not the plan.
 *
 * @param fingerprint equal on two nodes only if they number its steps alike, and write their states alike
 */
record Divisible(
        CompiledQuery compiled, Divisions divisions, List<ScanPlan> scans, List<Integer> keyColumns, long fingerprint) {
    private static final String RELEASE =
            String.valueOf(Divisible.class.getPackage().getImplementationVersion());

    /** Without the work of looking for them. */
    static boolean mayBe(QueryPlan plan) {
        return plan.isRepeatable()
                && !plan.readsOwnTable()
                && plan.compiled()
                        .filter(java -> !java.foldingSteps().isEmpty())
                        .isPresent();
    }

    /** Empty if it has none. */
    static Optional<Divisible> of(QueryPlan plan) {
        if (!mayBe(plan)) {
            return Optional.empty();
        }
        CompiledQuery compiled = plan.compiled().orElseThrow();
        List<ScanPlan> scans = plan.translation().scans();
        List<Integer> keys = scans.stream()
                .map(scan -> plan.tableOfRequest(scan.index()).keyColumnIds().getFirst())
                .toList();
        var divisions = new Divisions(plan.translation(), compiled.foldingSteps(), scan -> keys.get(scan.index()));
        long fingerprint = Hashing.farmHashFingerprint64()
                .hashString(
                        RELEASE
                                + divisions.all().stream()
                                        .map(way -> List.of(way.step(), way.scan()))
                                        .toList()
                                + plan.translation().sql(),
                        UTF_8)
                .asLong();
        return divisions.all().isEmpty()
                ? Optional.empty()
                : Optional.of(new Divisible(compiled, divisions, scans, keys, fingerprint));
    }

    Division division(int place) {
        return divisions.all().get(place);
    }

    /** The scans of which each part reads only its own pieces. */
    List<Integer> byKey(Division division) {
        return division.ranged().keySet().stream()
                .filter(scan -> keyColumns.get(scan).equals(division.ranged().get(scan)))
                .sorted()
                .toList();
    }

    /** For EXPLAIN. */
    Stream<String> tablesOf(int place) {
        return division(place).ranged().keySet().stream()
                .map(scan -> scans.get(scan).table().name());
    }
}
