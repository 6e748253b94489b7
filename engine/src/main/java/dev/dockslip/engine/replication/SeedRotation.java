package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import java.util.ArrayList;
import java.util.List;

/** Asks the seeds and the known members for a newer placement, one after another. */
final class SeedRotation {
  private final HostContext host;
  private final List<String> seedAddresses;
  private int nextIndex;

  SeedRotation(HostContext host, List<String> seeds, Placement configuredPlacement) {
    this.host = host;
    seedAddresses = new ArrayList<>(seeds);
    configuredPlacement.members().stream()
        .filter(member -> member.id() != host.nodeId)
        .forEach(member -> seedAddresses.add(member.peerAddress()));
  }

  List<String> listAddresses() {
    List<String> addresses = new ArrayList<>(seedAddresses);
    host.placement.members().stream()
        .filter(
            member -> member.id() != host.nodeId && member.state() != Placement.MemberState.REMOVED)
        .forEach(member -> addresses.add(host.getPeerAddress(member.id())));
    return addresses;
  }

  void fetchPlacement() {
    List<String> addresses = listAddresses();
    if (!addresses.isEmpty()) {
      nextIndex %= addresses.size();
      PlacementFetcher.sendRequest(host, addresses.get(nextIndex++));
    }
  }
}
