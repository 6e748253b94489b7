package dev.dockslip.server.config;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.client.PropertiesFile;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.call.ServiceBindings;
import dev.dockslip.engine.control.ClusterSettings;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.security.SecuritySettings;
import dev.dockslip.server.tracing.TracingSettings;
import dev.dockslip.storage.log.WriteAheadLog;
import dev.dockslip.storage.state.StateStoreSettings;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one node is told.
 *
 * @param placement the founding placement or, for a node with seeds, an empty one
 * @param security null for a node without TLS and tokens, which listens on loopback only
 * @param archive null for a node that uploads no backup
 * @param tracing null for a node that records no spans
 * @param minFreeDiskBytes the free space below which external input is refused
 * @param workerThreadCount the threads that run partitions and their handlers
 * @param warmsUpHandlers whether the node repeats other nodes' invocations until it leads
 * @param source null if the settings come from no file
 */
public record ServerConfiguration(
    int nodeId,
    Placement placement,
    ClusterSettings clusterSettings,
    ListenAddresses listenAddresses,
    @Nullable SecuritySettings security,
    Path dataDirectory,
    ApplicationSource application,
    NodeSettings nodeSettings,
    WriteAheadLog.Settings logSettings,
    StateStoreSettings stateSettings,
    @Nullable ArchiveSettings archive,
    @Nullable TracingSettings tracing,
    long minFreeDiskBytes,
    int workerThreadCount,
    boolean warmsUpHandlers,
    @Nullable ConfigurationSource source) {

  public ServerConfiguration {
    if (security == null) {
      listenAddresses.checkLoopback();
    }
    Path archiveDirectory = archive == null ? null : archive.findDirectory();
    if (archiveDirectory != null && archiveDirectory.startsWith(dataDirectory)) {
      throw new ConfigurationException(
          "setting archive.uri = %s: the directory is inside node.data-directory, and would be lost with it"
              .formatted(archiveDirectory));
    }
  }

  /** Reads {@code file}, with the overrides in this process's environment. */
  public static ServerConfiguration load(Path file) {
    return load(file, System.getenv());
  }

  /**
   * Reads a configuration file, with the overrides among the variables of {@code environment}.
   * Relative paths in it start at the file's directory.
   *
   * @throws ConfigurationException naming the file and the setting
   */
  public static ServerConfiguration load(Path file, Map<String, String> environment) {
    Path absoluteFile = file.toAbsolutePath().normalize();
    PropertiesFile settings = SettingsFile.readWithLineNumbers(absoluteFile);
    try {
      ServerConfiguration configuration =
          new ConfigurationParser(
                  new SettingsReader(settings, environment),
                  requireNonNull(absoluteFile.getParent()))
              .parseConfiguration(new ConfigurationSource(absoluteFile, environment));
      if (absoluteFile.startsWith(configuration.dataDirectory())) {
        throw new ConfigurationException(
            "setting node.data-directory = %s: the directory contains this file, so the node could not restart after losing its disk"
                .formatted(configuration.dataDirectory()));
      }
      return configuration;
    } catch (ConfigurationException exception) {
      throw new ConfigurationException(file + ": " + exception.getMessage(), exception);
    }
  }

  /**
   * Validates {@code settings}, whose relative paths start at {@code baseDirectory}.
   *
   * @throws ConfigurationException naming the setting
   */
  public static ServerConfiguration parse(Map<String, String> settings, Path baseDirectory) {
    return new ConfigurationParser(new SettingsReader(settings), baseDirectory)
        .parseConfiguration(/* source= */ null);
  }

  /** Returns the addresses at which others reach this node. */
  public Placement.Member getMember() {
    return requireNonNull(placement.findMember(nodeId));
  }

  /**
   * Throws a {@link ConfigurationException} if {@code loaded} needs an archive, and there is none.
   */
  public void checkArchiveRequirement(Application loaded) {
    for (Application.ServiceBinding service : new ServiceBindings(loaded).listAll()) {
      if (service.policy().requiresArchivedIntents() && archive == null) {
        throw new ConfigurationException(
            "setting archive.uri is missing, and service '%s' requires archived intents"
                .formatted(service.name()));
      }
    }
  }

  /** Returns the value of {@code cluster.partitions} for founders that do not set it. */
  public static int computeDefaultPartitionCount(int founderCount) {
    return Math.clamp(
        (long) ConfigurationParser.DEFAULT_PARTITIONS_PER_NODE * founderCount,
        ConfigurationParser.MIN_DEFAULT_PARTITION_COUNT,
        Placement.MAX_PARTITION_COUNT);
  }
}
