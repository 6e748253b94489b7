package dev.dockslip.server.setup;

import io.netty.util.NetUtil;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a node runs.
 *
 * @param port the client port; HTTP and peers use the next two
 * @param zone empty for none
 */
public record NodeAddress(String host, int port, String zone) {
  private static final int PORT_COUNT = 3;
  private static final int MAX_PORT = 65_536 - PORT_COUNT;
  private static final Pattern FORMAT =
      Pattern.compile(
          "(\\[[0-9a-f:.]+]|[a-z0-9](?:[-.a-z0-9]{0,251}[a-z0-9])?)(?::([0-9]{1,5}))?(?:/([-._a-z0-9]+))?",
          Pattern.CASE_INSENSITIVE);

  /**
   * Parses entries of the form {@code HOST[:PORT][/ZONE]}. Those without a port get the first three
   * ports from {@code basePort} on that neither an earlier entry nor {@code usedAddresses} has.
   * Those without a zone get one of {@code zones}, in turn.
   */
  static List<NodeAddress> parseAll(
      List<String> entries,
      int basePort,
      List<String> zones,
      Collection<NodeAddress> usedAddresses) {
    List<NodeAddress> addresses = new ArrayList<>(usedAddresses);
    for (String entry : entries) {
      Matcher matcher = FORMAT.matcher(entry.strip());
      if (!matcher.matches()) {
        throw new IllegalArgumentException(
            "host '%s' must have the form HOST[:PORT][/ZONE], where HOST is an IP address or has only letters, digits, '-' and '.', as TLS requires"
                .formatted(entry));
      }
      String host = matcher.group(1).toLowerCase(Locale.ROOT);
      int port = matcher.group(2) == null ? basePort : Integer.parseInt(matcher.group(2));
      while (matcher.group(2) == null && isUsed(host, port, addresses)) {
        port += PORT_COUNT;
      }
      if (port < 1 || port > MAX_PORT || isUsed(host, port, addresses)) {
        throw new IllegalArgumentException(
            "host '%s' has port %d; expected 1 to %d, with three ports that no other node uses"
                .formatted(entry, port, MAX_PORT));
      }
      String defaultZone =
          zones.isEmpty() ? "" : zones.get(addresses.size() % zones.size()).strip();
      addresses.add(
          new NodeAddress(host, port, Objects.requireNonNullElse(matcher.group(3), defaultZone)));
    }
    return List.copyOf(addresses.subList(usedAddresses.size(), addresses.size()));
  }

  String getClientAddress() {
    return host + ":" + port;
  }

  String getPeerAddress() {
    return host + ":" + (port + 2);
  }

  /** Returns the {@code member} settings of node {@code nodeId} at this address. */
  Map<String, String> toMemberSettings(int nodeId) {
    String prefix = "member." + nodeId + ".";
    Map<String, String> settings = new TreeMap<>();
    settings.put(prefix + "client-address", getClientAddress());
    settings.put(prefix + "peer-address", getPeerAddress());
    if (!zone.isEmpty()) {
      settings.put(prefix + "zone", zone);
    }
    return settings;
  }

  /** Returns the {@code listen} settings: all interfaces, unless the host is a loopback one. */
  Map<String, String> toListenSettings() {
    var address = NetUtil.createInetAddressFromIpAddressString(host);
    boolean isLoopback = address == null ? host.equals("localhost") : address.isLoopbackAddress();
    String prefix = (isLoopback ? host : "0.0.0.0") + ":";
    return Map.of(
        "listen.client",
        prefix + port,
        "listen.http",
        prefix + (port + 1),
        "listen.peer",
        prefix + (port + 2));
  }

  private static boolean isUsed(String host, int port, List<NodeAddress> addresses) {
    return addresses.stream()
        .anyMatch(other -> other.host.equals(host) && Math.abs(other.port - port) < PORT_COUNT);
  }
}
