package dev.dockslip.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpMethod;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * One operation of the API. Its handler runs on the HTTP event loop, and must not block.
 *
 * @param path a template such as {@code /v1/keys/{type}/{key}}
 * @param isCommand whether a late request could undo a later one, and so needs an open connection
 * @param queryParameters any other is refused, so that a misspelled one is not ignored
 * @param mediaTypes those that a body may have. None of them may be one that a browser sends across
 *     origins without a preflight request
 */
public record Route(
    HttpMethod method,
    String path,
    Role role,
    boolean isCommand,
    List<String> queryParameters,
    List<String> mediaTypes,
    int maxBodyBytes,
    Function<ApiRequest, Concurrency> concurrency,
    Function<ApiRequest, BodyHandler> handler) {
  public static Builder get(String path, Role role) {
    return new Builder(HttpMethod.GET, path, role);
  }

  public static Builder post(String path, Role role) {
    return new Builder(HttpMethod.POST, path, role);
  }

  public static Builder delete(String path, Role role) {
    return new Builder(HttpMethod.DELETE, path, role);
  }

  /** Collects the optional parts of a route. */
  public static final class Builder {
    private final HttpMethod method;
    private final String path;
    private final Role role;
    private List<String> queryParameters = List.of();
    private List<String> mediaTypes = List.of();
    private int maxBodyBytes;
    private boolean isCommand;
    private Function<ApiRequest, Concurrency> concurrency;

    private Builder(HttpMethod method, String path, Role role) {
      this.method = method;
      this.path = path;
      this.role = role;
      isCommand = role == Role.ADMIN;
      concurrency =
          _ -> method.equals(HttpMethod.GET) ? new Concurrency.Read() : new Concurrency.Exclusive();
    }

    /** Replaces the default, by which only GET requests of a connection overlap. */
    public Builder allowConcurrency(Function<ApiRequest, Concurrency> classifier) {
      concurrency = classifier;
      return this;
    }

    public Builder markAsCommand() {
      isCommand = true;
      return this;
    }

    public Builder acceptQuery(String... names) {
      queryParameters = List.of(names);
      return this;
    }

    public Builder acceptBody(int maxBytes, String... types) {
      maxBodyBytes = maxBytes;
      mediaTypes = List.of(types);
      return this;
    }

    /** Completes a route that has no body. */
    public Route handleRequest(Function<ApiRequest, CompletableFuture<ApiResponse>> handler) {
      return handleBody((request, _) -> handler.apply(request));
    }

    /** Completes a route that needs its whole body at once. */
    public Route handleBody(
        BiFunction<ApiRequest, byte[], CompletableFuture<ApiResponse>> handler) {
      return handleChunks(request -> new BufferedBody(body -> handler.apply(request, body)));
    }

    /** Completes a route that processes its body as it arrives. */
    public Route handleChunks(Function<ApiRequest, BodyHandler> handler) {
      return new Route(
          method,
          path,
          role,
          isCommand,
          queryParameters,
          mediaTypes,
          maxBodyBytes,
          concurrency,
          handler);
    }
  }

  private static final class BufferedBody implements BodyHandler {
    private final ByteArrayOutputStream body = new ByteArrayOutputStream(0);
    private final Function<byte[], CompletableFuture<ApiResponse>> handler;

    BufferedBody(Function<byte[], CompletableFuture<ApiResponse>> handler) {
      this.handler = handler;
    }

    @Override
    public void addChunk(ByteBuf chunk) {
      body.writeBytes(ByteBufUtil.getBytes(chunk));
    }

    @Override
    public CompletableFuture<ApiResponse> finishRequest(MemoryReservation memory) {
      return handler.apply(body.toByteArray());
    }
  }
}
