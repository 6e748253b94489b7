package dev.dockslip.benchmarks.fleet.application;

import dev.dockslip.benchmarks.workload.Workload;
import java.math.BigInteger;
import java.util.Objects;

/**
 * Converts between keys and shipment numbers, which count the bookings from 0. The keys of
 * consecutive numbers are far apart, so that a sorted store finds neither the busiest nor the
 * newest shipments next to each other.
 */
public final class ShipmentIds {
  private static final long MULTIPLIER = 61_803_399;
  private static final long INVERSE =
      BigInteger.valueOf(MULTIPLIER)
          .modInverse(BigInteger.valueOf(Workload.MAX_KEY_COUNT))
          .longValue();

  private ShipmentIds() {}

  public static String formatKey(int shipmentNumber) {
    Objects.checkIndex(shipmentNumber, Workload.MAX_KEY_COUNT);
    return Workload.formatKey((int) (shipmentNumber * MULTIPLIER % Workload.MAX_KEY_COUNT));
  }

  public static int parseShipmentNumber(String key) {
    return (int) (Workload.parseKeyIndex(key) * INVERSE % Workload.MAX_KEY_COUNT);
  }

  static boolean isHub(String key) {
    return parseShipmentNumber(key) < Workload.HUB_KEY_COUNT;
  }
}
