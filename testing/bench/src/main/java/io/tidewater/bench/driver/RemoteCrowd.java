package io.tidewater.bench.driver;

import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.bench.Threads;
import io.tidewater.bench.dashboard.Analysts.Read;
import io.tidewater.bench.dashboard.Crowd;
import io.tidewater.bench.dashboard.Readings;
import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.kestrel.RowClock;
import io.tidewater.bench.kestrel.Workload;
import io.tidewater.bench.portal.PortalOptions;
import io.tidewater.bench.portal.PortalQuery;
import io.tidewater.bench.portal.PortalRecord;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.function.IntSupplier;

/** The analysts of a {@link Driver}. Their reads are recorded here, on this machine's clock. */
public final class RemoteCrowd implements Crowd {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofMinutes(10);
    private static final int CLOCK_PROBES = 50;

    private final InetSocketAddress address;
    private final IntSupplier booked;
    private final Readings readings;
    private final PortalRecord visits;
    private final Line line;
    /** How far the driver's clock is ahead. */
    private long offset;

    private volatile boolean stopped;

    public RemoteCrowd(
            InetSocketAddress address,
            String secret,
            Workload workload,
            int samples,
            Optional<PortalOptions> portal,
            IntSupplier booked,
            Readings readings,
            PortalRecord visits) {
        this.visits = visits;
        this.address = address;
        this.booked = booked;
        this.readings = readings;
        try {
            var socket = new Socket(address.getHostString(), address.getPort());
            socket.setSoTimeout((int) PATIENCE.toMillis());
            line = new Line(socket);
            line.sendSecret(secret);
        } catch (IOException e) {
            throw failure(e);
        }
        exchange(new Order.Prepare(
                workload.seed(),
                workload.rate(),
                workload.startRows(),
                workload.variants(),
                workload.patience().toMillis(),
                samples,
                portal));
        compareClocks();
        Threads.start("driver", 1, _ -> follow());
    }

    @Override
    public void connect(int first, int end) {
        exchange(new Order.Connect(first, end));
    }

    @Override
    public synchronized void begin(long start, RowClock clock) {
        exchange(new Order.Begin(start + offset, new RowClock(clock.lag() + offset, clock.latest())));
    }

    @Override
    public synchronized void stop() {
        if (!stopped) {
            stopped = true;
            try (line) {
                exchange(new Order.Stop());
            } catch (IOException e) {
                throw failure(e);
            }
        }
    }

    /** The quickest round trip leaves the least doubt. */
    private synchronized void compareClocks() {
        long quickest = Long.MAX_VALUE;
        for (int probe = 0; probe < CLOCK_PROBES; probe++) {
            long sent = Micros.now();
            long theirs = exchange(progress()).now();
            long roundTrip = Micros.now() - sent;
            if (roundTrip < quickest) {
                quickest = roundTrip;
                offset = theirs - sent - roundTrip / 2;
            }
        }
    }

    private void follow() {
        try {
            while (poll()) {
                Environment.SYSTEM.sleep(POLL);
            }
        } catch (UserError e) {
            stopped = true;
            readings.violation(String.valueOf(e.getMessage()));
        }
    }

    private synchronized boolean poll() {
        if (!stopped) {
            exchange(progress());
        }
        return !stopped;
    }

    private Order progress() {
        return new Order.Progress(booked.getAsInt(), readings.highestPosition());
    }

    private synchronized Order.News exchange(Order order) {
        try {
            line.send(order);
            Order.News news = line.receive(Order.News.class);
            for (Read read : news.reads()) {
                readings.record(new Read(
                        read.panel(), read.due() - offset, read.ended() - offset, read.position(), read.moved()));
                read.position().ifPresent(readings::reached);
            }
            for (PortalQuery query : news.visits()) {
                visits.add(query.earlierBy(offset));
                readings.reached(query.position());
            }
            visits.keep(news.portalAnswers());
            news.violations().forEach(readings::violation);
            news.answers().forEach(readings::keep);
            return news;
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private UserError failure(IOException cause) {
        return new UserError(
                "The driver at %s:%d does not answer (%s). Start `tidewater driver` there, or see its output."
                        .formatted(address.getHostString(), address.getPort(), cause),
                cause);
    }
}
