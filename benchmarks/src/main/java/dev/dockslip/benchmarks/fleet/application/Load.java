package dev.dockslip.benchmarks.fleet.application;

import dev.dockslip.api.TerminalException;
import dev.dockslip.examples.freight.SnakeCaseJson;
import java.util.List;

/** What was agreed at booking, about 800 bytes as JSON. It never changes. */
@SnakeCaseJson
public record Load(Party shipper, Party consignee, Party carrier, Rate rate, List<Stop> stops) {
  /** A company. */
  public record Party(String id, String name, String phone) {}

  /** The carrier's price. */
  @SnakeCaseJson
  public record Rate(long amountCents, long fuelSurchargeCents, String currency) {}

  /** A pickup or drop-off. {@code arriveBy} is in epoch milliseconds. */
  @SnakeCaseJson
  public record Stop(
      String facilityId, String street, String city, String postalCode, long arriveBy) {}

  /** Returns the detail of a carrier message's emit. */
  public String describeRate() {
    return (rate.amountCents + rate.fuelSurchargeCents) + " " + rate.currency;
  }

  /** Returns the detail of a dock scan's emit. */
  public String describeStop(String facilityId) {
    for (Stop stop : stops) {
      if (stop.facilityId.equals(facilityId)) {
        return stop.postalCode + " " + stop.city;
      }
    }
    throw new TerminalException("the load has no stop at facility " + facilityId);
  }
}
