package dev.dockslip.server.config;

import static dev.dockslip.server.config.SettingsReader.createIntegerParser;

import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.control.ClusterSettings;
import dev.dockslip.engine.control.SplitSettings;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.tracing.TracingSettings;
import dev.dockslip.storage.log.WriteAheadLog;
import dev.dockslip.storage.state.StateStoreSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names, defaults and ranges of all settings. */
final class ConfigurationParser {
  private static final int FORMAT_VERSION = 1;
  static final int MIN_DEFAULT_PARTITION_COUNT = 12;
  static final int DEFAULT_PARTITIONS_PER_NODE = 4;
  private static final int DEFAULT_REPLICA_COUNT = 3;
  private static final int MAX_PARTITION_COUNT = Placement.MAX_PARTITION_COUNT;
  private static final int MAX_NODE_ID = 9999;
  private static final int MAX_WORKER_THREAD_COUNT = 512;
  private static final long MEBIBYTE = 1 << 20;
  private static final long DEFAULT_MIN_FREE_DISK_BYTES = 1024 * MEBIBYTE;
  private static final Pattern MEMBER_SETTING = Pattern.compile("member\\.([1-9][0-9]{0,3})\\..*");
  private static final Pattern UUID_FORMAT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private final SettingsReader reader;
  private final Path baseDirectory;
  private final MemoryDefaults memoryDefaults =
      new MemoryDefaults(Runtime.getRuntime().maxMemory());

  ConfigurationParser(SettingsReader reader, Path baseDirectory) {
    this.reader = reader;
    this.baseDirectory = baseDirectory.toAbsolutePath();
  }

  ServerConfiguration parseConfiguration(@Nullable ConfigurationSource source) {
    var _ = reader.readOptional("format-version", createIntegerParser(1, FORMAT_VERSION));
    int nodeId = reader.readRequired("node.id", createIntegerParser(1, MAX_NODE_ID));
    ClusterSettings clusterSettings = parseClusterSettings();
    Placement placement = parsePlacement(/* isFounding= */ clusterSettings.seeds().isEmpty());
    Placement.Member member = placement.findMember(nodeId);
    if (member == null) {
      throw new ConfigurationException(
          "setting node.id = %d: member.%d.peer-address is missing".formatted(nodeId, nodeId));
    }
    Duration erasureDeadline = parseErasureDeadline();
    ServerConfiguration configuration =
        new ServerConfiguration(
            nodeId,
            placement,
            clusterSettings,
            parseListenAddresses(member),
            SecuritySettingsParser.parseSettings(reader, this::parsePath),
            reader.readRequired("node.data-directory", this::parsePath),
            new ApplicationSource(
                reader.readOptional("application.jar", this::parsePath).orElse(null),
                reader
                    .readOptional(
                        "application.other-jars",
                        text ->
                            Arrays.stream(text.split(","))
                                .map(path -> parsePath(path.strip()))
                                .toList())
                    .orElse(List.of()),
                reader.readOptional("application.provider", Function.identity()).orElse(null),
                reader.readPrefixed("application.property.")),
            parseNodeSettings().withErasureDeadline(erasureDeadline),
            parseLogSettings(),
            new StateStoreSettings(
                reader.readBytes("state.cache-size", MEBIBYTE, memoryDefaults.getBlockCacheBytes()),
                reader.readBytes("limits.row-index", 1, memoryDefaults.getRowIndexBytes()),
                /* isPurged= */ erasureDeadline != null),
            ArchiveSettings.parseSettings(reader, baseDirectory, erasureDeadline),
            TracingSettings.parseSettings(reader),
            reader.readBytes("limits.min-free-disk", 0, DEFAULT_MIN_FREE_DISK_BYTES),
            parseWorkerThreadCount(),
            reader.readOptional("handlers.warm-up", SettingsReader::parseBoolean).orElse(true),
            source);
    reader.checkAllRead();
    return configuration;
  }

  private int parseWorkerThreadCount() {
    return reader
        .readOptional("node.worker-threads", createIntegerParser(1, MAX_WORKER_THREAD_COUNT))
        .orElse(Runtime.getRuntime().availableProcessors());
  }

  private ClusterSettings parseClusterSettings() {
    ClusterSettings defaults = ClusterSettings.DEFAULT;
    return new ClusterSettings(
        reader
            .readOptional(
                "cluster.seeds",
                text ->
                    Arrays.stream(text.split(",", -1))
                        .map(seed -> parseAddress(seed.strip()))
                        .toList())
            .orElse(defaults.seeds()),
        reader.readDuration(
            "cluster.dead-node-timeout", Duration.ofSeconds(3), defaults.deadNodeTimeout()),
        reader.readDuration("cluster.rebalance-delay", Duration.ZERO, defaults.rebalanceDelay()),
        defaults.maxFormatVersion(),
        parseSplitSettings());
  }

  private SplitSettings parseSplitSettings() {
    SplitSettings defaults = SplitSettings.DEFAULT;
    return new SplitSettings(
        reader
            .readOptional(
                "cluster.splits",
                text ->
                    switch (text.toLowerCase(Locale.ROOT)) {
                      case "automatic" -> true;
                      case "manual" -> false;
                      default -> throw new IllegalArgumentException("expected automatic or manual");
                    })
            .orElse(defaults.isAutomatic()),
        Math.max(DEFAULT_PARTITIONS_PER_NODE, parseWorkerThreadCount()),
        reader.readBytes("cluster.max-partition-size", MEBIBYTE, defaults.maxPartitionBytes()));
  }

  private Placement parsePlacement(boolean isFounding) {
    List<Placement.Member> members =
        reader.findNames("member.").stream()
            .map(MEMBER_SETTING::matcher)
            .filter(Matcher::matches)
            .map(matcher -> Integer.parseInt(matcher.group(1)))
            .distinct()
            .sorted()
            .map(this::parseMember)
            .toList();
    if (members.isEmpty()) {
      throw new ConfigurationException(
          "settings member.ID.peer-address and member.ID.client-address are missing");
    }
    Set<String> addresses = new HashSet<>();
    for (Placement.Member member : members) {
      if (!addresses.add(member.peerAddress()) || !addresses.add(member.clientAddress())) {
        throw new ConfigurationException(
            "settings member.%d.peer-address = %s and member.%d.client-address = %s: an address is used twice"
                .formatted(member.id(), member.peerAddress(), member.id(), member.clientAddress()));
      }
    }
    UUID clusterId = reader.readRequired("cluster.id", ConfigurationParser::parseUuid);
    int partitionCount =
        reader
            .readOptional("cluster.partitions", createIntegerParser(1, MAX_PARTITION_COUNT))
            .orElse(ServerConfiguration.computeDefaultPartitionCount(members.size()));
    int replicaCount =
        reader
            .readOptional(
                "cluster.replicas",
                createIntegerParser(1, isFounding ? members.size() : MAX_NODE_ID))
            .orElse(Math.min(DEFAULT_REPLICA_COUNT, members.size()));
    return isFounding
        ? Placement.createUniform(clusterId, members, partitionCount, replicaCount)
        : Placement.createEmpty(clusterId, members);
  }

  private Placement.Member parseMember(int id) {
    return new Placement.Member(
        id,
        reader.readRequired("member." + id + ".peer-address", ConfigurationParser::parseAddress),
        reader.readRequired("member." + id + ".client-address", ConfigurationParser::parseAddress),
        reader.readOptional("member." + id + ".zone", Function.identity()).orElse(""));
  }

  private ListenAddresses parseListenAddresses(Placement.Member member) {
    return new ListenAddresses(
        reader
            .readOptional("listen.peer", ConfigurationParser::parseAddress)
            .orElse(member.peerAddress()),
        reader
            .readOptional("listen.client", ConfigurationParser::parseAddress)
            .orElse(member.clientAddress()),
        reader.readRequired("listen.http", ConfigurationParser::parseAddress));
  }

  private NodeSettings parseNodeSettings() {
    NodeSettings defaults = NodeSettings.DEFAULT;
    return new NodeSettings(
        reader.readBytes("limits.dirty-state", 1, memoryDefaults.getRowBytes()),
        reader.readBytes("limits.queued-input", 1, defaults.maxQueuedInputBytes()),
        reader.readBytes("limits.buffers", MEBIBYTE, memoryDefaults.getBufferBytes()),
        reader.readBytes("limits.backlog", 1, defaults.maxBacklogBytes()),
        reader.readDuration("timers.grace-period", Duration.ZERO, defaults.timerGracePeriod()),
        reader.readDuration("handlers.timeout", Duration.ofMillis(1), defaults.handlerTimeout()),
        defaults.limits());
  }

  /**
   * Off by default, because purges rewrite the rows and shorten journals; see journal/erasure.md.
   */
  private @Nullable Duration parseErasureDeadline() {
    Duration deadline =
        reader.readDuration("erasure.deadline", Duration.ofSeconds(1), Duration.ZERO);
    return deadline.isZero() ? null : deadline;
  }

  private WriteAheadLog.Settings parseLogSettings() {
    WriteAheadLog.Settings defaults = WriteAheadLog.Settings.DEFAULT;
    long retentionBytes =
        reader.readBytes("log.retention", 4 * MEBIBYTE, defaults.retentionBytes());
    // Space is reclaimed in whole segments, so a short log needs short ones.
    long segmentBytes =
        Math.clamp(retentionBytes / 8 / MEBIBYTE * MEBIBYTE, MEBIBYTE, defaults.segmentBytes());
    return new WriteAheadLog.Settings(
        (int) segmentBytes,
        retentionBytes,
        reader.readBytes("log.cache-size", 0, defaults.cacheBytes()),
        memoryDefaults.getLogIndexBytes(),
        reader.readBytes("log.max-replay", MEBIBYTE, defaults.replayBytes()));
  }

  private Path parsePath(String text) {
    return baseDirectory.resolve(text).normalize();
  }

  private static String parseAddress(String text) {
    if (NettyNetwork.parseAddress(text).getPort() == 0) {
      throw new IllegalArgumentException("expected a port other than 0");
    }
    return text;
  }

  private static UUID parseUuid(String text) {
    if (!UUID_FORMAT.matcher(text).matches()) {
      throw new IllegalArgumentException("expected a UUID, as uuidgen prints it");
    }
    return UUID.fromString(text);
  }
}
