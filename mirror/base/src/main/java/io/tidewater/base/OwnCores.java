package io.tidewater.base;

import com.google.common.base.Splitter;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.nio.file.Path;
import java.util.List;

/** How busy the cores are that this process may run on. Java tells the load of all the machine's, which may be idle beside them. */
public final class OwnCores {
    private static final String ALLOWED = "Cpus_allowed_list:";

    /** The columns of a core's line, after its name: user, nice, system, idle, iowait, irq, softirq and steal. */
    private static final int COLUMNS = 8;

    private static final int IDLE = 4;
    private static final int WAITING_FOR_DISK = 5;

    private final Path proc;
    private long allBefore;
    private long idleBefore;

    public OwnCores(Path proc) {
        this.proc = proc;
    }

    /** The share of their time that was in use since the last call. */
    public double load() {
        RangeSet<Integer> allowed = allowed();
        long all = 0;
        long idle = 0;
        for (String line : lines("stat")) {
            if (line.matches("cpu\\d.*")) {
                List<String> cells = Splitter.on(' ').splitToList(line);
                if (allowed.contains(Integer.valueOf(cells.getFirst().substring("cpu".length())))) {
                    all += cells.stream()
                            .skip(1)
                            .limit(COLUMNS)
                            .mapToLong(Long::parseLong)
                            .sum();
                    idle += Long.parseLong(cells.get(IDLE)) + Long.parseLong(cells.get(WAITING_FOR_DISK));
                }
            }
        }
        double load = all > allBefore ? 1 - (double) (idle - idleBefore) / (double) (all - allBefore) : 0;
        allBefore = all;
        idleBefore = idle;
        return load;
    }

    private RangeSet<Integer> allowed() {
        RangeSet<Integer> cores = TreeRangeSet.create();
        lines("self/status").stream()
                .filter(line -> line.startsWith(ALLOWED))
                .flatMap(line -> Splitter.on(',').trimResults().splitToStream(line.substring(ALLOWED.length())))
                .map(Splitter.on('-')::splitToList)
                .forEach(ends ->
                        cores.add(Range.closed(Integer.valueOf(ends.getFirst()), Integer.valueOf(ends.getLast()))));
        return cores;
    }

    private List<String> lines(String file) {
        return Processes.lines(proc.resolve(file));
    }
}
