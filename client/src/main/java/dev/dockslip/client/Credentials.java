package dev.dockslip.client;

import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.protocol.message.TokenFrame;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.Network;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * What a client needs for a secured cluster.
 *
 * @param caCertificateFile the certificates, in PEM, of the authorities that may sign a node's;
 *     read for each new connection
 * @param token sent only to a node whose certificate is valid for the host that was dialed
 */
public record Credentials(Path caCertificateFile, String token) {
  private static final Pattern TOKEN_FORMAT = Pattern.compile("[A-Za-z0-9._~+/=-]{1,256}");

  public Credentials {
    if (!TOKEN_FORMAT.matcher(token).matches()) {
      throw new IllegalArgumentException("token must match " + TOKEN_FORMAT);
    }
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "Credentials[caCertificateFile=" + caCertificateFile + "]";
  }

  /** Returns a network whose connections use TLS and start with the token. */
  Network createNetwork(NettyEventLoop eventLoop) {
    Network network =
        new NettyNetwork(eventLoop, new AuthorityFile(caCertificateFile)::loadContexts);
    return (address, listener) -> {
      Connection connection = network.connect(address, listener);
      connection.send(TokenFrame.encode(token));
      return connection;
    };
  }
}
