package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.tidewater.base.Json;
import io.tidewater.dialect.divide.PortableExpr;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PortableExprTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "note LIKE '%gr''een%'",
                "owner < id OR NOT amount >= 1.50",
                "owner % 7 IN (1, NULL, 3)",
                "id + 1 = ANY ('{1,NULL}'::int8[])",
                "coalesce(at, 'infinity') > '2024-02-29 01:02:03.000004+05' AND true",
                "CASE WHEN note IS NULL THEN 0.1::float8 ELSE 'NaN' END IS DISTINCT FROM owner"
            })
    void aPeerReadsTheVeryConditionThatWasSent(String sql) {
        Plan.Select plan =
                SmallCatalog.translate("SELECT id FROM a WHERE " + sql).plan();
        var scan = (Plan.Scan) plan.from();
        Expr condition = plan.where().getFirst();
        Map<Integer, Slot> slots = new HashMap<>(
                Maps.uniqueIndex(scan.slots(), slot -> scan.column(slot).id()));

        byte[] sent = Json.bytes(PortableExpr.of(condition, scan).orElseThrow());

        assertThat(Json.parse(sent, PortableExpr.class).toExpr(slots)).isEqualTo(condition);
    }
}
