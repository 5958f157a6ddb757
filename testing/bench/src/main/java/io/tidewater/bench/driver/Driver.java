package io.tidewater.bench.driver;

import com.google.common.collect.Lists;
import io.tidewater.base.UserError;
import io.tidewater.bench.Cluster;
import io.tidewater.bench.dashboard.Analysts.Answer;
import io.tidewater.bench.dashboard.LocalCrowd;
import io.tidewater.bench.dashboard.Readings;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Micros;
import io.tidewater.bench.kestrel.Workload;
import io.tidewater.bench.portal.PortalCrowd;
import io.tidewater.bench.portal.PortalRecord;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Drives some of a run's analysts, and of its portal's visitors, from another machine, for loads that one cannot offer. */
public final class Driver {
    private final BlockingQueue<String> violations = new LinkedBlockingQueue<>();
    private final Readings readings;
    private final LocalCrowd crowd;
    private final PortalRecord visits = new PortalRecord();
    private final Optional<PortalCrowd> portal;
    private volatile int booked;

    private Driver(Cluster cluster, Order.Prepare plan) {
        var workload = new Workload(
                plan.seed(),
                plan.rate(),
                1,
                plan.startRows(),
                Workload.FEWEST_TABLES,
                plan.variants(),
                Duration.ofMillis(plan.patienceMillis()));
        booked = workload.startShipments();
        readings = new Readings(new Facts(workload), plan.samples(), violations::add);
        crowd = new LocalCrowd(cluster, workload, () -> booked, readings);
        portal = plan.portal().map(load -> new PortalCrowd(cluster, load, readings, visits));
    }

    /** Waits for one run, and returns when it ends. */
    public static void serve(Cluster cluster, InetSocketAddress address) {
        try (var server = new ServerSocket()) {
            server.bind(address);
            System.out.printf("Waiting for `tidewater bench` on port %d.%n", server.getLocalPort());
            try (var line = new Line(server.accept())) {
                if (!line.receivesSecret(cluster.driverSecret())) {
                    throw new UserError("The run that connected has another cluster's file.");
                }
                new Driver(cluster, (Order.Prepare) line.receive(Order.class)).obey(line);
            }
        } catch (IOException e) {
            throw new UserError("Cannot serve a run at %s: %s".formatted(address, e), e);
        }
    }

    private void obey(Line line) throws IOException {
        line.send(news(List.of()));
        while (true) {
            switch (line.receive(Order.class)) {
                case Order.Prepare _ -> throw new IOException("it started twice");
                case Order.Connect(int first, int end) -> crowd.connect(first, end);
                case Order.Begin begin -> {
                    crowd.begin(begin.start(), begin.clock());
                    portal.ifPresent(visitors -> visitors.begin(begin.start(), begin.clock()));
                }
                case Order.Progress progress -> {
                    booked = progress.booked();
                    readings.reached(progress.highestPosition());
                }
                case Order.Stop _ -> {
                    crowd.stop();
                    portal.ifPresent(PortalCrowd::stop);
                    line.send(news(Lists.transform(readings.sampledAnswers(), Driver::asText)));
                    return;
                }
            }
            line.send(news(List.of()));
        }
    }

    private Order.News news(List<Answer> answers) {
        List<String> found = new ArrayList<>();
        violations.drainTo(found);
        return new Order.News(
                Micros.now(), readings.takeReads(), found, answers, visits.takeQueries(), visits.sampledAnswers());
    }

    /** JSON would not keep a decimal's scale. */
    private static Answer asText(Answer answer) {
        return new Answer(
                answer.question(),
                answer.position(),
                Lists.transform(answer.rows(), row -> Lists.transform(row, Object::toString)));
    }
}
