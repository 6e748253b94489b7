package dev.dockslip.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Grants every role to the programs of this machine, but none to a foreign web page in one of its
 * browsers. Such a page either sends a cross-origin request, which carries its {@code Origin}, or
 * rebinds its own host name to a loopback address, which shows in {@code Host}.
 */
public final class LoopbackAuthorizer implements Authorizer {
  private static final Pattern HOST = Pattern.compile("(\\[[^]]+]|[^:]+)(:\\d+)?");

  /** Spares most requests the parsing of their host. */
  private volatile String lastLoopbackHost = "localhost";

  @Override
  public Runnable authorizeRequest(HttpHeaders headers, Role role) {
    String host = headers.get(HttpHeaderNames.HOST, "");
    if (!host.equals(lastLoopbackHost)) {
      if (!isLoopbackHost(host)) {
        throw new Problem(
            ProblemType.FORBIDDEN,
            "header Host is '" + host + "'; expected localhost or a loopback address");
      }
      lastLoopbackHost = host;
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null && !origin.equalsIgnoreCase("http://" + host)) {
      throw new Problem(
          ProblemType.FORBIDDEN, "header Origin is '" + origin + "'; expected http://" + host);
    }
    return () -> {};
  }

  /** Never resolves a name, because its owner chooses the answer. */
  private static boolean isLoopbackHost(String host) {
    Matcher matcher = HOST.matcher(host);
    if (!matcher.matches()) {
      return false;
    }
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(matcher.group(1));
    return address != null
        ? address.isLoopbackAddress()
        : matcher.group(1).equalsIgnoreCase("localhost");
  }
}
