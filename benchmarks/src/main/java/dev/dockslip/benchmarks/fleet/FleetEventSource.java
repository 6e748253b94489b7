package dev.dockslip.benchmarks.fleet;

import dev.dockslip.benchmarks.fleet.application.FleetEvent;
import dev.dockslip.benchmarks.fleet.verify.FleetLedger;
import dev.dockslip.benchmarks.workload.EventSource;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/** Encodes a workload's events, and enters each booking into the ledger. A key index is a slot. */
record FleetEventSource(FleetWorkload workload, FleetLedger ledger) implements EventSource {
  /** The default pool of buffers is a queue, for which the senders would contend. */
  private static final ObjectWriter WRITER =
      JsonMapper.builder(
              JsonFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool()).build())
          .build()
          .writerFor(FleetEvent.class);

  @Override
  public int getKeyCount() {
    return workload.getKeyCount();
  }

  @Override
  public double getEventShare() {
    return workload.getEventShare();
  }

  @Override
  public int getKeyIndex(int sequence) {
    return workload.getSlot(sequence);
  }

  @Override
  public String getKey(int sequence) {
    return workload.formatKey(workload.getShipmentNumber(sequence));
  }

  @Override
  public byte[] encodeEvent(int sequence, String key, long recordedAt) {
    FleetEvent event = workload.createEvent(sequence, key, recordedAt);
    if (event instanceof FleetEvent.Booking) {
      ledger.addShipment(workload.parseShipmentNumber(key), recordedAt);
    }
    return WRITER.writeValueAsBytes(event);
  }

  @Override
  public boolean makesCall(int sequence, String key) {
    return workload.getRules().requiresHold(key, workload.formatEventId(sequence));
  }

  @Override
  public void awaitDueFirings() throws InterruptedException {
    var _ = ledger.awaitDueFirings();
  }
}
