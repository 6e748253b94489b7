package dev.dockslip.engine.replication;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.PlacementFormat;
import dev.dockslip.protocol.message.RecoveryMessage;
import dev.dockslip.raft.HardState;
import dev.dockslip.storage.log.LogStore;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The named values that replication keeps in the log store, each prefixed by a format version. */
final class NodeMetadata {
  private static final int FORMAT_VERSION = 1;
  private static final String IDENTITY = "replication/identity";
  private static final String CREATED_AFTER_FORMAT_4 = "replication/created-after-format-4";
  private static final String PLACEMENT = "replication/placement";
  private static final String COPY_LINEAGES = "replication/copy-lineages";
  private static final String BOOTS = "replication/boots";
  private static final String LOSS_CAUSE = "replication/loss-cause";
  private static final String EXTENDED_LEASE = "replication/extended-lease";
  private static final String HARD_STATE_PREFIX = "replication/partition/";
  private static final String RETAINED_COPY_PREFIX = "replication/retained-copy/";
  private static final String DELETION_PREFIX = "replication/deletion/";
  private static final String PEER_PREFIX = "replication/peer/";

  private final LogStore logStore;

  NodeMetadata(LogStore logStore) {
    this.logStore = logStore;
  }

  /** Records the store's owner, or checks it if one is recorded. */
  void claimStore(UUID clusterId, int nodeId) {
    String expected = "node " + nodeId + " of cluster " + clusterId;
    ByteReader stored = read(IDENTITY);
    if (stored == null) {
      write(IDENTITY, writer -> writer.writeString(expected));
      return;
    }
    String owner = stored.readString();
    if (!owner.equals(expected)) {
      throw new IllegalStateException("the log belongs to " + owner + ", not to " + expected);
    }
  }

  /** Records that this release founds or restores the cluster, so no earlier one is a member. */
  void markFoundedAfterFormat4() {
    putFlag(CREATED_AFTER_FORMAT_4, true);
  }

  /**
   * Returns whether a release that ends at data format 4 may have founded the cluster. A node that
   * has joined with an empty store cannot tell.
   */
  boolean isStoreFromFormat4() {
    return !getFlag(CREATED_AFTER_FORMAT_4);
  }

  /** Makes the store look as such a release leaves it, for a node that stands in for one. */
  void markStoreFromFormat4() {
    putFlag(CREATED_AFTER_FORMAT_4, false);
  }

  /** Returns the stored state. Without one, the replica cannot know what it has promised. */
  HardState getHardState(int partition) {
    ByteReader stored = read(HARD_STATE_PREFIX + partition);
    if (stored == null) {
      return HardState.LOST;
    }
    // Earlier formats append two fields, which are ignored.
    return new HardState(stored.readVarint(), stored.readVarintAsInt(), stored.readBoolean());
  }

  void putHardState(int partition, HardState state) {
    write(
        HARD_STATE_PREFIX + partition,
        writer ->
            writer
                .writeVarint(state.term())
                .writeVarint(state.votedFor())
                .writeBoolean(state.recovering()));
  }

  void setRecovering(int partition, boolean isRecovering) {
    HardState state = getHardState(partition);
    if (state.recovering() != isRecovering) {
      putHardState(partition, state.withRecovering(isRecovering));
    }
  }

  DataLossCause getLossCause() {
    ByteReader stored = read(LOSS_CAUSE);
    return stored == null ? DataLossCause.NONE : stored.readEnum(DataLossCause.values());
  }

  void putLossCause(DataLossCause cause) {
    if (cause != getLossCause()) {
      write(LOSS_CAUSE, writer -> writer.writeEnum(cause));
    }
  }

  boolean hasExtendedLease() {
    return getFlag(EXTENDED_LEASE);
  }

  void putExtendedLease(boolean hasExtendedLease) {
    write(EXTENDED_LEASE, writer -> writer.writeBoolean(hasExtendedLease));
  }

  /** Returns whether the log of {@code group}, unless empty, is that of a {@link RetainedCopy}. */
  boolean hasRetainedCopy(int group) {
    return getFlag(RETAINED_COPY_PREFIX + group);
  }

  void putRetainedCopy(int group, boolean isRetained) {
    putFlag(RETAINED_COPY_PREFIX + group, isRetained);
  }

  /** Returns whether the rows of {@code group} may have outlasted the deletion of its log. */
  boolean isDeletionPending(int group) {
    return getFlag(DELETION_PREFIX + group);
  }

  void putDeletionPending(int group, boolean isPending) {
    putFlag(DELETION_PREFIX + group, isPending);
  }

  @Nullable Placement getPlacement(int maxFormatVersion) {
    byte[] stored = logStore.getMetadata(PLACEMENT);
    return stored == null ? null : PlacementFormat.decodePlacement(stored, maxFormatVersion);
  }

  void putPlacement(Placement placement) {
    logStore.putMetadata(PLACEMENT, PlacementFormat.encodePlacement(placement));
  }

  List<RecoveryMessage.CopyLineage> getCopyLineages() {
    ByteReader stored = read(COPY_LINEAGES);
    return stored == null ? List.of() : PlacementFormat.readLineages(stored);
  }

  void putCopyLineages(List<RecoveryMessage.CopyLineage> lineages) {
    if (!lineages.equals(getCopyLineages())) {
      write(COPY_LINEAGES, writer -> PlacementFormat.writeLineages(lineages, writer));
    }
  }

  /** Returns the positions at which this node's recent boots started, oldest first. */
  List<DiskPosition> getBootStarts() {
    ByteReader stored = read(BOOTS);
    return stored == null ? List.of() : stored.readList(DiskPosition::read);
  }

  void putBootStarts(List<DiskPosition> starts) {
    write(BOOTS, writer -> writer.writeList(starts, DiskPosition::write));
  }

  DiskPosition getPeerPosition(int peerId) {
    ByteReader stored = read(PEER_PREFIX + peerId);
    return stored == null ? DiskPosition.UNKNOWN : DiskPosition.read(stored);
  }

  void putPeerPosition(int peerId, DiskPosition position) {
    write(PEER_PREFIX + peerId, position::write);
  }

  private boolean getFlag(String name) {
    ByteReader stored = read(name);
    return stored != null && stored.readBoolean();
  }

  private void putFlag(String name, boolean value) {
    if (value != getFlag(name)) {
      write(name, writer -> writer.writeBoolean(value));
    }
  }

  private @Nullable ByteReader read(String name) {
    byte[] value = logStore.getMetadata(name);
    if (value == null) {
      return null;
    }
    ByteReader reader = new ByteReader(value);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "metadata %s has format version %d, expected %d"
              .formatted(name, version, FORMAT_VERSION));
    }
    return reader;
  }

  private void write(String name, Consumer<ByteWriter> encoder) {
    ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
    encoder.accept(writer);
    logStore.putMetadata(name, writer.toByteArray());
  }
}
