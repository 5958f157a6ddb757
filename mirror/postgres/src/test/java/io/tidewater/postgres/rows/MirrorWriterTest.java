package io.tidewater.postgres.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tidewater.capture.ChangeSink;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Attributes;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MirrorWriterTest {
    @ParameterizedTest
    @ValueSource(ints = {0, -1, 1})
    void abortingAStreamedTransactionKeepsWhatAwaitsTheNextCommit(int id) {
        Set<Object> open = new HashSet<>();
        ChangeSink sink = Reflection.newProxy(
                ChangeSink.class,
                (_, method, arguments) ->
                        method.getName().equals("abort") ? open.remove(arguments[0]) : open.add(arguments[0]));
        var writer = new MirrorWriter(sink, null, null, 1);

        writer.describeDatabase(AttributeChange.replacingAll(Attributes.NONE));
        writer.early(id).abort();

        assertThat(open).hasSize(1);
    }
}
