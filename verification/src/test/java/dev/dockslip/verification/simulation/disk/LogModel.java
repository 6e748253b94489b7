package dev.dockslip.verification.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.log.PartitionLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The expected contents of a store: the effect of a sequence of writes. */
final class LogModel {
  static final int PARTITION_COUNT = 4;

  /** A partition's entries since its last reset, including those that the store may discard. */
  static final class Partition {
    long resetIndex;
    long resetTerm;
    final List<Entry> entries = new ArrayList<>();

    long getLastIndex() {
      return resetIndex + entries.size();
    }

    Entry getEntry(long index) {
      return entries.get((int) (index - resetIndex - 1));
    }

    long getTerm(long index) {
      return index == resetIndex ? resetTerm : getEntry(index).term();
    }

    void appendEntry(Entry entry) {
      entries.subList((int) (entry.index() - resetIndex - 1), entries.size()).clear();
      entries.add(entry);
    }

    void resetLog(long index, long term) {
      resetIndex = index;
      resetTerm = term;
      entries.clear();
    }
  }

  final List<Partition> partitions = new ArrayList<>();
  final Map<String, byte[]> metadata = new TreeMap<>();
  boolean isMarkedIntact;

  LogModel(List<Consumer<LogModel>> writes) {
    for (int i = 0; i < PARTITION_COUNT; i++) {
      partitions.add(new Partition());
    }
    writes.forEach(write -> write.accept(this));
  }

  /** Checks everything that {@code store} knows without reading the disk. */
  void checkStore(LogStore store, List<String> metadataNames) {
    for (String name : metadataNames) {
      assertThat(store.getMetadata(name)).as(name).isEqualTo(metadata.get(name));
    }
    for (int i = 0; i < PARTITION_COUNT; i++) {
      Partition expected = partitions.get(i);
      PartitionLog log = store.getLog(i);
      assertThat(log.getLastIndex()).isEqualTo(expected.getLastIndex());
      assertThat(log.getBaseIndex()).isBetween(expected.resetIndex, expected.getLastIndex());
      for (long index = log.getBaseIndex(); index <= log.getLastIndex(); index++) {
        assertThat(log.getTerm(index)).isEqualTo(expected.getTerm(index));
      }
      List<Entry> expectedMembership =
          expected.entries.stream()
              .filter(entry -> entry.type() == Entry.Type.MEMBERSHIP)
              .filter(entry -> entry.index() > log.getBaseIndex())
              .toList();
      assertThat(log.getMembershipEntries()).hasSameSizeAs(expectedMembership);
      log.getMembershipEntries().forEach(entry -> checkEntry(entry, expected));
    }
  }

  static void checkEntry(Entry actual, Partition partition) {
    Entry expected = partition.getEntry(actual.index());
    assertThat(actual.term()).isEqualTo(expected.term());
    assertThat(actual.type()).isEqualTo(expected.type());
    assertThat(actual.payload()).isEqualTo(expected.payload());
  }
}
