package dev.dockslip.benchmarks.resources;

import dev.dockslip.examples.freight.SnakeCaseJson;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the servers used during one measurement. Figures are sums over the servers, except {@code
 * maxRssMibByNode}. Those per event are null or empty where the operating system lacks the
 * counters.
 *
 * @param serverRssMib the resident memory at the end
 * @param serverDiskMib the disk space at the end
 * @param diskMibOverTime the disk space at the start, after every 10 s, and at the end
 * @param diskBytesPerEvent the bytes written to storage
 * @param peerBytesPerEvent the TCP payload that the servers sent to each other
 * @param cpuUsByThreadGroup the CPU time per event, by thread name without its numbers
 * @param contextSwitchesPerEvent by the same thread groups, and their {@code total}
 * @param tcpSegmentsPerEvent by the role of the connection's other end
 * @param systemCallsPerEvent by kind; empty unless {@link ServerProcess#countsSystemCalls}
 */
@SnakeCaseJson
public record ResourceUsage(
    long serverRssMib,
    long serverDiskMib,
    List<Long> maxRssMibByNode,
    List<Long> diskMibOverTime,
    @Nullable Long diskBytesPerEvent,
    @Nullable Long diskReadBytesPerEvent,
    @Nullable Long peerBytesPerEvent,
    Map<String, Double> cpuUsByThreadGroup,
    Map<String, Double> contextSwitchesPerEvent,
    Map<String, Double> tcpSegmentsPerEvent,
    Map<String, Double> systemCallsPerEvent) {}
