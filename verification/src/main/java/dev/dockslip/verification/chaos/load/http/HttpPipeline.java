package dev.dockslip.verification.chaos.load.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** Writes several requests to one connection before it reads, which the JDK's client cannot do. */
final class HttpPipeline {
  private static final String LENGTH_HEADER = "content-length:";

  private HttpPipeline() {}

  /** Returns one answer per call, which is {@link HttpAnswer#NONE} from the first failure on. */
  static List<HttpAnswer> sendCalls(URI url, List<HttpCall> calls, Duration timeout) {
    List<HttpAnswer> answers = new ArrayList<>();
    try (Socket socket = new Socket()) {
      int timeoutMs = Math.toIntExact(timeout.toMillis());
      socket.connect(
          new InetSocketAddress(InetAddress.ofLiteral(url.getHost()), url.getPort()), timeoutMs);
      socket.setSoTimeout(timeoutMs);
      for (HttpCall call : calls) {
        socket.getOutputStream().write(formatCall(url, call).getBytes(UTF_8));
      }
      var input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      while (answers.size() < calls.size()) {
        answers.add(readAnswer(input));
      }
    } catch (IOException _) {
      answers.addAll(Collections.nCopies(calls.size() - answers.size(), HttpAnswer.NONE));
    }
    return answers;
  }

  private static String formatCall(URI url, HttpCall call) {
    StringBuilder text = new StringBuilder(call.method() + " " + call.path() + " HTTP/1.1\r\n");
    call.withHeader("Host", url.getAuthority())
        .withHeader("Content-Length", Integer.toString(call.body().getBytes(UTF_8).length))
        .headers()
        .forEach((name, value) -> text.append(name).append(": ").append(value).append("\r\n"));
    return text.append("\r\n").append(call.body()).toString();
  }

  private static HttpAnswer readAnswer(DataInputStream input) throws IOException {
    int status = Integer.parseInt(readLine(input).split(" ", -1)[1]);
    byte[] body = new byte[0];
    for (String line = readLine(input); !line.isEmpty(); line = readLine(input)) {
      if (line.toLowerCase(Locale.ROOT).startsWith(LENGTH_HEADER)) {
        body = new byte[Integer.parseInt(line.substring(LENGTH_HEADER.length()).strip())];
      }
    }
    input.readFully(body);
    return HttpAnswer.parseResponse(status, body);
  }

  private static String readLine(DataInputStream input) throws IOException {
    StringBuilder line = new StringBuilder();
    for (byte next = input.readByte(); next != '\n'; next = input.readByte()) {
      line.append((char) next);
    }
    return line.toString().strip();
  }
}
