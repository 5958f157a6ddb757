package io.tidewater.cli.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.tidewater.base.Environment;
import io.tidewater.base.Role;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;

/**
 * More of the processor for a node's first seconds. On a packed machine every process is busy during an outage, many of
 * them with retries, and the node that they wait for would get no more than any other.
 *
 * <p>Linux shares the processor among sessions or among threads, depending on how it is set up, so both are raised. That
 * is only for a node with a session of its own, and does nothing if the user may not raise a priority.
 */
public final class HeadStart {
    private static final String PROPERTY = "tidewater.head_start";
    private static final Duration LENGTH = Duration.ofSeconds(20);
    /** Linux refuses most users a change so soon after anyone else's. */
    private static final Duration BETWEEN_CHANGES = Duration.ofMillis(100);

    private static final int PRIO_PGRP = 1;
    private static final int OWN = 0;

    private HeadStart() {}

    /** Three times the usual share, or nine times for the store, which all others need. */
    public static String javaOption(Role role) {
        return "-D%s=%d".formatted(PROPERTY, role == Role.STORE ? -10 : -5);
    }

    /** Does nothing unless this process was started with the {@link #javaOption}. */
    public static void take() {
        takeUntil(() -> Environment.SYSTEM.sleep(LENGTH));
    }

    static void takeUntil(Runnable end) {
        Integer niceness = Integer.getInteger(PROPERTY);
        if (niceness != null && setSessionNiceness(niceness)) {
            int usual = callC("getpriority", PRIO_PGRP, OWN);
            callC("setpriority", PRIO_PGRP, OWN, usual + niceness);
            Thread.ofPlatform().daemon().name("head-start").start(() -> {
                end.run();
                callC("setpriority", PRIO_PGRP, OWN, usual);
                while (!setSessionNiceness(0)) {
                    Environment.SYSTEM.sleep(BETWEEN_CHANGES);
                }
            });
        }
    }

    private static boolean setSessionNiceness(int niceness) {
        try {
            Files.writeString(Path.of("/proc/self/autogroup"), Integer.toString(niceness));
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    @SuppressWarnings("restricted")
    private static int callC(String function, Integer... arguments) {
        Linker linker = Linker.nativeLinker();
        var signature = FunctionDescriptor.of(
                JAVA_INT, Collections.nCopies(arguments.length, JAVA_INT).toArray(MemoryLayout[]::new));
        try {
            return (int) linker.downcallHandle(linker.defaultLookup().findOrThrow(function), signature)
                    .invokeWithArguments((Object[]) arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call " + function, e);
        }
    }
}
