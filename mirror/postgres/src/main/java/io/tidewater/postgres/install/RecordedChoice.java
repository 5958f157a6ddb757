package io.tidewater.postgres.install;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Json;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ChoiceMarks;
import java.util.Optional;

/**
 * The choice of tables and columns under which the mirror last published.
 *
 * @param settings as {@link Exclusions#choice} gives them, or empty if the mirror has no such record
 * @param change tells one change to these settings from another
 */
public record RecordedChoice(Optional<Attributes> settings, Optional<String> change) {
    public static RecordedChoice of(MirrorCatalog.Stored catalog) {
        Attributes record = catalog.database().topic(Exclusions.RECORD);
        return new RecordedChoice(
                record.get("choice").map(json -> Json.parse(json.getBytes(UTF_8), Attributes.class)),
                record.get(ChoiceMarks.CHOSEN_IN));
    }

    /** Whether every table of the catalog has been described since this change. */
    public boolean isInForce(MirrorCatalog.Stored catalog) {
        return change.map(
                        json -> Json.parse(json.getBytes(UTF_8), JsonNode.class).textValue())
                .equals(catalog.database().topic(Exclusions.IN_FORCE).get(Exclusions.TRANSACTION));
    }

    public boolean differsFrom(ClusterConfig config) {
        return settings.filter(it -> !it.equals(Exclusions.choice(config))).isPresent();
    }
}
