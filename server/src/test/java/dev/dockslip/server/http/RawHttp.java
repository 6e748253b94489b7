package dev.dockslip.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.server.cluster.LoopbackPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;

/** Sends bytes that an HTTP client library would not send, or would send in another order. */
public final class RawHttp {
  private RawHttp() {}

  /** Sends {@code requests} in UTF-8, and returns all responses. The last must ask to close. */
  public static String sendRequests(int port, String requests) throws IOException {
    try (Socket socket = new Socket(InetAddress.ofLiteral(LoopbackPorts.HOST), port)) {
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  /** Formats a POST. Each line of {@code headers} ends with CRLF. */
  public static String formatPost(String path, String mediaType, String headers, String body) {
    return "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: %s\r\nContent-Length: %d\r\n%s\r\n%s"
        .formatted(path, mediaType, body.getBytes(UTF_8).length, headers, body);
  }
}
