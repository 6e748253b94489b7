package dev.dockslip.engine.processor;

import dev.dockslip.api.Application;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.call.ServiceBindings;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.limit.MemoryAccount;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Response;

/**
 * What the parts of one leader share.
 *
 * @param placement has the range that this leader owns. A cutover replaces the leader
 */
public record LeaderContext(
    int partition,
    Placement placement,
    NodeSettings settings,
    InvocationEnvironment invocations,
    LeaderHost host,
    Journal journal,
    LeaderClock clock) {
  public Application application() {
    return invocations.application();
  }

  public ServiceBindings services() {
    return new ServiceBindings(application());
  }

  public EngineLimits limits() {
    return settings.limits();
  }

  /** Throws {@link IllegalArgumentException} unless the application has {@code keyType}. */
  public void checkKeyType(String keyType) {
    if (!application().keyTypes().containsKey(keyType)) {
      throw new IllegalArgumentException(
          "the application has no key type '"
              + keyType
              + "'; it has "
              + application().keyTypes().keySet());
    }
  }

  /** Throws {@link IllegalArgumentException} unless the key is valid and in this partition. */
  public void checkKey(String keyType, String key) {
    checkKeyType(keyType);
    Limits.checkKey("key", key);
    if (!ownsKey(key)) {
      throw new IllegalArgumentException("key '" + key + "' is not in partition " + partition);
    }
  }

  /** Returns the highest hash that this leader owns. */
  public long getLastHash() {
    return placement.getLastHash(placement.getGroup(partition));
  }

  public boolean ownsKey(String key) {
    return placement.findPartition(key).id() == partition;
  }

  /** Returns the id of the last child to which this partition has given keys, or 0. */
  public int getLastChildId() {
    int lastId = 0;
    for (Placement.Partition child : placement.partitions()) {
      if (child.isChildOf(partition) && !child.isPending()) {
        lastId = Math.max(lastId, child.id());
      }
    }
    return lastId;
  }

  /** Sends {@code response} once everything that it may reflect has committed. */
  public void respondAfterCommit(Caller caller, Response response) {
    journal.afterCommit(host.prepareResponse(caller, response));
  }

  /**
   * Refuses a request, whose answer may be far larger than itself, while too many are unsent. Reads
   * are refused earlier than input, so that readers cannot keep producers out.
   */
  public void checkUnsentResponses(boolean isRead) {
    MemoryAccount memory = host.getResponseMemory();
    if (isRead ? memory.isHalfExhausted() : memory.isExhausted()) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "partition %d has reached its limit with %d bytes of unsent responses"
              .formatted(partition, memory.getUsedBytes()));
    }
  }
}
