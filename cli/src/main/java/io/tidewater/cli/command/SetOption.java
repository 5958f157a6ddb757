package io.tidewater.cli.command;

import io.tidewater.base.UserError;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** Settings on the command line. */
final class SetOption {
    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Changes a setting; see docs/reference/settings.md.")
    List<String> assignments = new ArrayList<>();

    /** A key that is given twice is refused, since the later list of exclusions would silently replace the earlier. */
    Map<String, String> values() {
        Map<String, String> values = new HashMap<>();
        for (String assignment : assignments) {
            int equals = assignment.indexOf('=');
            if (equals < 0) {
                throw new UserError("--set takes KEY=VALUE, not '%s'.".formatted(assignment));
            }
            String key = assignment.substring(0, equals);
            if (values.put(key, assignment.substring(equals + 1)) != null) {
                throw new UserError(
                        "--set gives %s twice. Give it once; a list has commas between its items.".formatted(key));
            }
        }
        return values;
    }
}
