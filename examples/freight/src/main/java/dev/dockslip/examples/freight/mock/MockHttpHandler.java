package dev.dockslip.examples.freight.mock;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.dockslip.api.Codec;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Serves each {@link ProviderRoute}, {@code POST /<service>} and {@code PUT /<service>/behavior}.
 */
@ChannelHandler.Sharable
// A failed write reaches exceptionCaught or closes the channel, so its future has no use here.
@SuppressWarnings("FutureReturnValueIgnored")
final class MockHttpHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
  static final String BEHAVIOR_SUFFIX = "/behavior";

  private record ErrorBody(String error) {}

  private static final Codec<ErrorBody> ERROR_CODEC = Codec.json(ErrorBody.class);

  private final Map<ServiceName, MockService> services;
  private final Map<String, MockService> servicesByCallPath = new HashMap<>();
  private final Map<String, MockService> servicesByBehaviorPath = new HashMap<>();

  MockHttpHandler(Map<ServiceName, MockService> services) {
    this.services = services;
    services.forEach(
        (name, service) -> {
          servicesByCallPath.put("/" + name.getPathSegment(), service);
          servicesByBehaviorPath.put("/" + name.getPathSegment() + BEHAVIOR_SUFFIX, service);
        });
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request)
      throws IOException {
    MockService called = servicesByCallPath.get(request.uri());
    MockService configured = servicesByBehaviorPath.get(request.uri());
    boolean isPost = request.method().equals(HttpMethod.POST);
    ProviderRoute route = called == null ? ProviderRoute.findRoute(request.uri()) : null;
    if (request.decoderResult().isFailure()) {
      context.close();
    } else if (called != null && isPost) {
      handleCall(context, called, request, /* route= */ null);
    } else if (route != null && isPost && !route.isAuthorized(request)) {
      sendError(context, 401, "the Authorization header is missing or invalid");
    } else if (route != null && isPost) {
      handleCall(context, requireNonNull(services.get(route.service)), request, route);
    } else if (request.uri().equals(ProviderRoute.TOKEN_PATH) && isPost) {
      handleTokenRequest(context, request);
    } else if (configured != null && request.method().equals(HttpMethod.PUT)) {
      handleBehavior(context, configured, request);
    } else {
      sendError(context, 404, "no route for " + request.method() + " " + request.uri());
    }
  }

  private static void handleTokenRequest(ChannelHandlerContext context, FullHttpRequest request) {
    String response = ProviderRoute.issueToken(request);
    if (response == null) {
      sendError(context, 401, "invalid_client");
    } else {
      sendResponse(context, 200, response);
    }
  }

  private static void handleCall(
      ChannelHandlerContext context,
      MockService service,
      FullHttpRequest request,
      @Nullable ProviderRoute route)
      throws IOException {
    MockService.Outcome outcome =
        service.handleAttempt(
            System.currentTimeMillis(),
            request.headers().get("Idempotency-Key", "").replace("\"", ""),
            route == null ? request.content().toString(UTF_8) : route.collectParameters(request));
    // The task runs after the loop has read all ready connections, whose attempts share one write.
    context.executor().execute(() -> completeAttempt(context, service, outcome, route));
  }

  private static void completeAttempt(
      ChannelHandlerContext context,
      MockService service,
      MockService.Outcome outcome,
      @Nullable ProviderRoute route) {
    try {
      service.flushLog();
    } catch (IOException exception) {
      context.close();
      throw new UncheckedIOException(exception);
    }
    Runnable response = () -> sendAttemptResponse(context, outcome.attempt(), route);
    outcome
        .release()
        .thenRun(() -> context.executor().schedule(response, outcome.latencyMs(), MILLISECONDS));
  }

  private static void handleBehavior(
      ChannelHandlerContext context, MockService service, FullHttpRequest request) {
    try {
      service.setBehavior(Behavior.CODEC.decode(ByteBufUtil.getBytes(request.content())));
      sendResponse(context, 200, "{}");
    } catch (JacksonException | IllegalArgumentException exception) {
      sendError(context, 400, "invalid behavior: " + exception.getMessage());
    }
  }

  private static void sendAttemptResponse(
      ChannelHandlerContext context, Attempt attempt, @Nullable ProviderRoute route) {
    int status = attempt.status();
    switch (status) {
      case Attempt.NO_RESPONSE -> context.close();
      case 200 ->
          sendResponse(
              context,
              route == null ? status : route.successStatus,
              route == null ? attempt.response() : route.formatResponse(attempt.response()));
      case 400 -> sendError(context, status, "the Idempotency-Key header is missing");
      case 422 -> sendError(context, status, "this Idempotency-Key was used with another body");
      default -> sendError(context, status, HttpResponseStatus.valueOf(status).reasonPhrase());
    }
  }

  private static void sendError(ChannelHandlerContext context, int status, String message) {
    sendResponse(context, status, new String(ERROR_CODEC.encode(new ErrorBody(message)), UTF_8));
  }

  private static void sendResponse(ChannelHandlerContext context, int status, String json) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            ByteBufUtil.writeUtf8(context.alloc(), json));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes());
    if (status == 429) {
      response.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
    }
    context.writeAndFlush(response);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
    // A connection reset is routine, because callers are killed on purpose.
    if (!(cause instanceof SocketException)) {
      context.fireExceptionCaught(cause);
    }
  }
}
