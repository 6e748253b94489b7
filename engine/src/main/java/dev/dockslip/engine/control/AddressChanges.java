package dev.dockslip.engine.control;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells a member that has moved from a second process with its id. A new address is accepted once
 * the current one is silent. If both go on reporting, the current one keeps the id.
 */
final class AddressChanges {
  private record Claim(String peerAddress, long firstNanos, long lastNanos) {}

  private final Map<Integer, Claim> claimsByNodeId = new HashMap<>();
  private final Map<Integer, String> duplicateAddressesByNodeId = new HashMap<>();

  /**
   * Returns whether {@code report} counts as that of its member.
   *
   * @param previous the member's last admitted report, or null if it is older than {@code
   *     maxAgeNanos}
   */
  boolean admitReport(
      Placement placement,
      Response.NodeStatus report,
      ReportTable.@Nullable NodeReport previous,
      long nowNanos,
      long maxAgeNanos) {
    Placement.Member member = placement.findMember(report.member().id());
    String address = report.member().peerAddress();
    if (member == null || member.peerAddress().equals(address)) {
      return true;
    }
    if (member.hasFormerAddress(address) && report.placementVersion() < placement.version()) {
      return false; // The current placement may stop the sender.
    }
    if (previous == null || previous.member().peerAddress().equals(address)) {
      return true;
    }
    Claim claim = claimsByNodeId.get(member.id());
    long firstNanos =
        claim != null
                && claim.peerAddress().equals(address)
                && nowNanos - claim.lastNanos() <= maxAgeNanos
            ? claim.firstNanos()
            : nowNanos;
    claimsByNodeId.put(member.id(), new Claim(address, firstNanos, nowNanos));
    if (previous.timeNanos() - firstNanos > maxAgeNanos / 2) {
      duplicateAddressesByNodeId.put(member.id(), address);
    }
    return false;
  }

  /** Returns {@code member} with the address of a second process, which then stops itself. */
  Placement.Member addDuplicateAddress(Placement.Member member) {
    String address = duplicateAddressesByNodeId.remove(member.id());
    return address == null || address.equals(member.peerAddress())
        ? member
        : member.withFormerAddress(address);
  }
}
