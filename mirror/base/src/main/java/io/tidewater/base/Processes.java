package io.tidewater.base;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What {@code /proc} knows of processes. */
public final class Processes {
    public static final double TICKS_PER_SECOND = 100;

    private static final int SCHEDSTAT_BYTES = 64;

    private static final Set<Process> CHILDREN = ConcurrentHashMap.newKeySet();

    private Processes() {}

    /** Starts a process that counts among the {@link #family}. Asking the system for children would read all of {@code /proc}. */
    public static Process start(ProcessBuilder builder) throws IOException {
        CHILDREN.removeIf(child -> !child.isAlive());
        Process process = builder.start();
        CHILDREN.add(process);
        return process;
    }

    /** This one, and those that it has {@linkplain #start started}. */
    public static Stream<ProcessHandle> family() {
        return Stream.concat(
                Stream.of(ProcessHandle.current()),
                CHILDREN.stream().filter(Process::isAlive).map(Process::toHandle));
    }

    /** With that of its children that have ended; zero once it has ended itself. */
    public static double cpuSeconds(ProcessHandle process) {
        try {

            // utime, stime, cutime and cstime
            return statAfterName(process).subList(11, 15).stream()
                            .mapToLong(Long::parseLong)
                            .sum()
                    / TICKS_PER_SECOND;
        } catch (IOException _) {
            return 0;
        }
    }

    /** Resumes those that a signal has stopped. */
    public static void resume(Stream<ProcessHandle> processes) throws IOException {
        List<String> paused = processes
                .filter(Processes::isPaused)
                .map(process -> Long.toString(process.pid()))
                .toList();
        if (!paused.isEmpty()) {
            new ProcessBuilder("sh", "-c", "kill -CONT " + String.join(" ", paused)).start();
        }
    }

    /** Whether a signal has stopped it. */
    public static boolean isPaused(ProcessHandle process) {
        try {
            return statAfterName(process).getFirst().equals("T");
        } catch (IOException _) {
            return false;
        }
    }

    private static List<String> statAfterName(ProcessHandle process) throws IOException {
        String stat = Files.readString(Path.of("/proc", Long.toString(process.pid()), "stat"));
        return Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
    }

    /** A size from the process's {@code status}, such as {@code VmRSS}; zero once it has ended. */
    public static long bytes(ProcessHandle process, String name) {
        return sizes(process).applyAsLong(name);
    }

    /** The same for several sizes of one moment. */
    public static ToLongFunction<String> sizes(ProcessHandle process) {
        try {
            List<String> lines = Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status"));
            return name -> lines.stream()
                    .filter(line -> line.startsWith(name + ":"))
                    .mapToLong(line -> Units.bytes(line.substring(name.length() + 1)))
                    .sum();
        } catch (IOException _) {
            return _ -> 0;
        }
    }

    /** The numbers of the cores on which this process may run just now. */
    public static List<Integer> allowedCores() {
        String name = "Cpus_allowed_list:";
        return lines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(name))
                .flatMap(line -> Splitter.on(',').trimResults().splitToStream(line.substring(name.length())))
                .map(Splitter.on('-')::splitToList)
                .flatMap(range -> IntStream.rangeClosed(
                                Integer.parseInt(range.getFirst()), Integer.parseInt(range.getLast()))
                        .boxed())
                .toList();
    }

    /** How long the calling platform thread has been ready to run without a core. Zero if the kernel does not count that. */
    public static long nanosWithoutCore() {
        try (var file = new FileInputStream("/proc/thread-self/schedstat")) {
            var text = new String(file.readNBytes(SCHEDSTAT_BYTES), US_ASCII);
            return Long.parseLong(text, text.indexOf(' ') + 1, text.lastIndexOf(' '), 10);
        } catch (IOException _) {
            return 0;
        }
    }

    /** None if the kernel does not keep that file. */
    public static List<String> lines(Path file) {
        try {
            return Files.readAllLines(file);
        } catch (IOException _) {
            return List.of();
        }
    }

    /** This process's garbage collectors, without those that count the time for which they run beside its threads. */
    public static List<GarbageCollectorMXBean> pausingCollectors() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .toList();
    }

    /** RocksDB and DuckDB unpack themselves into the temporary folder, where a killed process would leave them. */
    public static void unlinkUnpackedLibraries() {
        Pattern unpacked = Pattern.compile(" ("
                + Pattern.quote(Path.of(System.getProperty("java.io.tmpdir")).toString())
                + "/lib(rocksdbjni|duckdb_java)\\d+\\.so)$");
        try (Stream<String> mappings = Files.lines(Path.of("/proc/self/maps"))) {
            for (String library : mappings.map(unpacked::matcher)
                    .filter(Matcher::find)
                    .map(found -> found.group(1))
                    .toList()) {
                Files.deleteIfExists(Path.of(library));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
