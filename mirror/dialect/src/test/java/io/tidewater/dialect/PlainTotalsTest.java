package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dialect.shape.PlainTotals;
import io.tidewater.dialect.type.SqlType;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlainTotalsTest {
    private static final Relation.Table TABLE = new Relation.Table(
            "public",
            "t",
            List.of(
                    new Relation.Attribute(1, "id", SqlType.INT8),
                    new Relation.Attribute(2, "ratio", SqlType.FLOAT8),
                    new Relation.Attribute(3, "fee", SqlType.NUMERIC)),
            List.of(1));

    @ParameterizedTest
    @CsvSource({
        "min(id), true",
        "sum(id), true",
        "count(ratio), true",
        "min(ratio), false",
        "max(ratio), false",
        "sum(fee), false",
        "count(DISTINCT id), false"
    })
    void onlyWhatFollowsFromStoredLongsIsPlain(String total, boolean plain) {
        Catalog catalog = new Catalog() {
            @Override
            public Optional<Relation> relation(String schema, String name) {
                return Optional.of(TABLE);
            }
        };

        Translation query = Translator.translate("SELECT " + total + " FROM t", List.of(), ZoneOffset.UTC, catalog);

        assertThat(PlainTotals.of(query.plan()).isPresent()).isEqualTo(plain);
    }
}
