package dev.dockslip.server.calls;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.CallIdHeader;
import dev.dockslip.api.RestRequest;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.rest.RequestSyntax;
import dev.dockslip.protocol.TraceContext;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** Turns the journaled requests of one endpoint into HTTP requests. */
record HttpRequestFactory(
    ServiceEndpoint.Http endpoint, HttpRoute route, boolean reusesConnections) {
  private static final AsciiString USER_AGENT = AsciiString.cached("Dockslip");

  FullHttpRequest createPlainRequest(byte[] body) {
    FullHttpRequest request = createRequest(HttpMethod.POST, route.requestTarget(), body);
    request.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    return request;
  }

  FullHttpRequest createRestRequest(RestRequest rest) {
    RestRequest.Text content = convertToText(rest.body());
    FullHttpRequest request =
        createRequest(
            HttpMethod.valueOf(rest.method()),
            route.extendTarget(rest.path(), RequestSyntax.encodeParameters(rest.query())),
            content == null ? new byte[0] : content.text().getBytes(UTF_8));
    HttpHeaders headers = request.headers();
    headers.set(HttpHeaderNames.ACCEPT, "application/json, */*;q=0.8");
    if (content != null) {
      headers.set(HttpHeaderNames.CONTENT_TYPE, content.mediaType());
    }
    return request;
  }

  /** Runs the endpoint's header supplier. The headers of {@code rest} take precedence over it. */
  void addAttemptHeaders(
      FullHttpRequest request,
      @Nullable RestRequest rest,
      String callId,
      @Nullable TraceContext traceContext,
      AccessTokens.@Nullable Token token) {
    HttpHeaders headers = request.headers();
    if (traceContext != null) {
      headers.set(TraceContext.TRACEPARENT_HEADER, traceContext.traceparent());
      if (!traceContext.tracestate().isEmpty()) {
        headers.set(TraceContext.TRACESTATE_HEADER, traceContext.tracestate());
      }
    }
    endpoint.headers().get().forEach(headers::set);
    if (rest != null) {
      if (rest.body() instanceof RestRequest.Text text) {
        headers.set(HttpHeaderNames.CONTENT_TYPE, text.mediaType());
      }
      rest.headers().forEach(header -> headers.remove(header.getKey()));
      rest.headers().forEach(header -> headers.add(header.getKey(), header.getValue()));
    }
    if (token != null) {
      headers.set(HttpHeaderNames.AUTHORIZATION, token.formatHeaderValue());
    }
    // Set last, so that the application cannot change the call's identity or framing.
    headers.remove(HttpHeaderNames.TRANSFER_ENCODING).remove(HttpHeaderNames.CONTENT_LENGTH);
    boolean expectsBody =
        !request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.DELETE);
    if (expectsBody || request.content().isReadable()) {
      headers.setInt(HttpHeaderNames.CONTENT_LENGTH, request.content().readableBytes());
    }
    CallIdHeader callIdHeader = endpoint.callIdHeader();
    headers.set(callIdHeader.name(), callIdHeader.formatValue(callId));
  }

  private static RestRequest.@Nullable Text convertToText(RestRequest.@Nullable Body body) {
    return switch (body) {
      case null -> null;
      case RestRequest.Text text -> text;
      case RestRequest.Json json -> new RestRequest.Text("application/json", json.text());
      case RestRequest.Form form ->
          new RestRequest.Text(
              "application/x-www-form-urlencoded", RequestSyntax.encodeParameters(form.fields()));
    };
  }

  private FullHttpRequest createRequest(HttpMethod method, String target, byte[] body) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, method, target, Unpooled.wrappedBuffer(body));
    HttpHeaders headers = request.headers();
    headers.set(HttpHeaderNames.HOST, route.authority());
    headers.set(HttpHeaderNames.USER_AGENT, USER_AGENT);
    // Without this header, any coding is allowed. A compressed body needs 1 MiB of reserved memory.
    headers.set(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.IDENTITY);
    if (route.authorization() != null) {
      headers.set(HttpHeaderNames.AUTHORIZATION, route.authorization());
    }
    if (!reusesConnections) {
      headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    }
    return request;
  }
}
