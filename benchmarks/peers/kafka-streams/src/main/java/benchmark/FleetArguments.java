package benchmark;

import dev.dockslip.benchmarks.fleet.FleetOptions;
import dev.dockslip.benchmarks.fleet.FleetWorkload;
import dev.dockslip.benchmarks.load.Rate;
import dev.dockslip.benchmarks.workload.Distribution;
import dev.dockslip.benchmarks.workload.GeneratorId;
import dev.dockslip.benchmarks.workload.Variation;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine;

/** The options of {@code bin/bench --workload fleet} in FLEET_OPTIONS, separated by spaces or commas. */
final class FleetArguments {
    final List<Rate> rates = Arrays.stream(Settings.getString("RATES").split(",")).map(Rate::parse).toList();

    @Option(names = "--keys")
    int keyCount = FleetWorkload.DEFAULT_KEY_COUNT;

    @Option(names = "--timers-per-key")
    int timersPerKey = FleetWorkload.DEFAULT_TIMERS_PER_KEY;

    @Option(names = "--senders")
    int senderCount = 1;

    @Option(names = "--seed")
    long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

    @Mixin
    FleetOptions fleet = new FleetOptions();

    static FleetArguments parseEnvironment() {
        String[] words = Arrays.stream(Settings.getString("FLEET_OPTIONS").split("[ ,]"))
                .filter(word -> !word.isEmpty()).toArray(String[]::new);
        FleetArguments arguments = CommandLine.populateCommand(new FleetArguments(), words);
        arguments.fleet.validate(arguments.rates, arguments.senderCount, arguments.keyCount);
        return arguments;
    }

    FleetWorkload createWorkload() {
        return new FleetWorkload(Distribution.SKEWED.computeWeights(keyCount, new Variation()), timersPerKey,
                fleet.getNominalRate(rates), seed, fleet, GeneratorId.SINGLE);
    }
}
