package benchmark;

import dev.dockslip.benchmarks.BenchReport;
import dev.dockslip.benchmarks.fleet.FleetSession;
import dev.dockslip.benchmarks.fleet.FleetWorkload;
import dev.dockslip.benchmarks.load.Rate;
import dev.dockslip.benchmarks.load.RateResult;
import dev.dockslip.benchmarks.resources.ServerProcess;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.examples.freight.mock.MockProcess;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * Runs the fleet workload with the generator, mock services and verification of {@code bin/bench}, and
 * prints the same JSON.
 *
 * <p>Arguments: {@code SERVICE_LOG_DIRECTORY PID=DATA_DIRECTORY...}.
 */
public final class FleetDriver {
    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((_, exception) -> {
            exception.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        Path logDirectory = Path.of(arguments[0]);
        List<ServerProcess> servers = Arrays.stream(arguments).skip(1).map(FleetDriver::parseServer).toList();
        FleetArguments options = FleetArguments.parseEnvironment();
        FleetWorkload workload = options.createWorkload();
        Duration warmUp = Duration.ofSeconds(Settings.getInt("WARMUP_SECONDS"));
        int durationSeconds = Settings.getInt("DURATION_SECONDS");
        Violations violations = new Violations();
        List<RateResult> results = List.of();
        try (var _ = MockProcess.start(new InetSocketAddress("127.0.0.1", Settings.SERVICE_PORT), logDirectory,
                        options.seed, workload.getServiceBehaviors());
                var session = new FleetSession(workload, new KafkaFleet(workload), options.senderCount,
                        Settings.getInt("MAX_IN_FLIGHT"), new PrintWriter(System.err, true), violations)) {
            session.preloadKeys(workload.getKeyCount());
            for (Rate rate : options.rates) {
                session.measureRate(rate, warmUp, Duration.ofSeconds(durationSeconds), servers);
            }
            results = session.verifyRun(logDirectory);
        } catch (IllegalStateException failure) {
            violations.add(failure.getMessage());
        }
        BenchReport.createReports("fleet", "skewed", options.keyCount, options.seed, durationSeconds, results,
                violations).forEach(report -> System.out.println(report.formatJson()));
        System.exit(violations.getCount() == 0 ? 0 : 1);
    }

    private static ServerProcess parseServer(String argument) {
        String[] parts = argument.split("=", 2);
        return new ServerProcess(ProcessHandle.of(Long.parseLong(parts[0])).orElseThrow(), Path.of(parts[1]));
    }
}
