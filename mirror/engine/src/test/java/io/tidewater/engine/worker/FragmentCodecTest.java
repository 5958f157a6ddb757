package io.tidewater.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.engine.Job;
import io.tidewater.engine.Tenant;
import io.tidewater.engine.duckdb.DuckQuery;
import io.tidewater.engine.duckdb.DuckType;
import io.tidewater.engine.spread.Fragment;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Stamp;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.schema.Value;
import java.io.EOFException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FragmentCodecTest {
    private static final Filter FILTER = Filter.and(
            Filter.or(new Filter.IsNull(1), Filter.FALSE),
            Filter.startsWith(2, new byte[] {0, -1, 7}),
            Filter.notNull(3),
            Filter.equal(3, new Value.OfLong(0)),
            Filter.equal(2, new Value.OfBytes(new byte[0])),
            new Filter.NotIn(4, List.of(new Value.OfLong(Long.MIN_VALUE))));

    private static final Fragment FRAGMENT = new Fragment(
            new Job.Call(
                    new DuckQuery("SELECT 'é'", List.of(List.of(new DuckQuery.Column("c0", DuckType.decimal(12, 2))))),
                    Arrays.<@Nullable Object>asList(1L, -0.0, "1", true, null)),
            new Fragment.Terms(
                    new Fragment.ReadPoint("live", new Stamp(1, 2, 3)),
                    List.of(
                            new Fragment.Input(
                                    new ScanRequest(
                                            7,
                                            false,
                                            List.of(1),
                                            FILTER,
                                            new TopN(1, true, false, 5),
                                            List.of(new SemiJoin(1, 1, 2))),
                                    List.of()),
                            new Fragment.Input(ScanRequest.of(8, List.of(), Filter.TRUE), List.of())),
                    new Tenant("alice", Map.of("app.tenant", "5")),
                    true,
                    1 << 20));

    @Test
    void aPeerReadsTheFragmentThatWasSent() {
        assertThat(FragmentCodec.decode(FragmentCodec.encode(FRAGMENT))).isEqualTo(FRAGMENT);
    }

    @Test
    void aFragmentThatIsCutShortIsNotRun() {
        byte[] whole = FragmentCodec.encode(FRAGMENT);

        assertThatThrownBy(() -> FragmentCodec.decode(Arrays.copyOf(whole, whole.length - 1)))
                .hasCauseInstanceOf(EOFException.class);
    }

    @Test
    void aFragmentOfAnotherReleaseIsNotRun() {
        assertThatThrownBy(() -> FragmentCodec.decode(Wire.written(wire -> wire.writeString("99.0.0"))))
                .hasMessageContaining("release 99.0.0");
    }
}
