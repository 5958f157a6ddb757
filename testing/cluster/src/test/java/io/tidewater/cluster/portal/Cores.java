package io.tidewater.cluster.portal;

import com.google.common.base.Splitter;
import io.tidewater.testkit.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Some of the machine's cores, by their numbers. */
record Cores(int first, int last) {
    private static final double TICKS_PER_SECOND = 100;

    int count() {
        return last - first + 1;
    }

    /** What starts a command on them. */
    List<String> launcher() {
        return List.of("taskset", "-c", first + "-" + last);
    }

    /** What the process starts later stays on them too. */
    void confine(ProcessHandle process) {
        Programs.run(List.of("taskset", "-apc", first + "-" + last, Long.toString(process.pid())));
    }

    /** The CPU that a process and its children, living or dead, have used. */
    static double secondsUsedBy(ProcessHandle process) {
        return Stream.concat(Stream.of(process), process.children())
                        .mapToDouble(Cores::ticks)
                        .sum()
                / TICKS_PER_SECOND;
    }

    /** The resident memory of a process and its children, with each shared page divided among them. */
    static long megabytesUsedBy(ProcessHandle process) {
        return Stream.concat(Stream.of(process), process.children())
                        .mapToLong(Cores::kilobytes)
                        .sum()
                >> 10;
    }

    private static long kilobytes(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "smaps_rollup")).stream()
                    .filter(line -> line.startsWith("Pss:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException _) {
            return 0; // It has just ended.
        }
    }

    private static double ticks(ProcessHandle process) {
        try {
            String stat = Files.readString(Path.of("/proc", Long.toString(process.pid()), "stat"));
            List<String> fields = Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
            return fields.subList(11, 15).stream()
                    .mapToDouble(Double::parseDouble)
                    .sum();
        } catch (IOException _) {
            return 0; // It has just ended, and its parent counts its time.
        }
    }
}
