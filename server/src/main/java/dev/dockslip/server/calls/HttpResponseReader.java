package dev.dockslip.server.calls;

import dev.dockslip.api.ResponseClassifier;
import dev.dockslip.api.RestRequest;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServiceResponse;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.JsonRedaction;
import dev.dockslip.engine.spi.ResponseReceiver;
import dev.dockslip.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Collects one response, and turns it into the result of its attempt. Netty's aggregator does not
 * fit: it adds a {@code Content-Length}, which hides that a body was close-delimited.
 */
final class HttpResponseReader {
  private static final Pattern KEEP_ALIVE_TIMEOUT =
      Pattern.compile("timeout\\s*=\\s*\"?([0-9]{1,9})", Pattern.CASE_INSENSITIVE);
  private static final Set<Integer> STATUSES_WITHOUT_BODY = Set.of(204, 205, 304);

  private final HttpResponse head;
  private final long retryAfterMillis;
  private final ResponseClassifier classifier;
  private final Set<String> redactedProperties;
  private final @Nullable RestRequest request;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();

  HttpResponseReader(
      HttpResponse head,
      ServiceEndpoint.Http endpoint,
      @Nullable RestRequest request,
      ResponseReceiver receiver) {
    this.head = head;
    retryAfterMillis = RetryAfter.parseMillis(head.headers(), receiver::findTimeMillis);
    classifier = endpoint.classifier();
    redactedProperties = endpoint.redactedProperties();
    this.request = request;
  }

  /** Appends {@code content} to the body. Returns false instead if that would exceed the limit. */
  boolean appendContent(ByteBuf content) throws IOException {
    if (content.readableBytes() > Limits.MAX_PAYLOAD_BYTES - body.size()) {
      return false;
    }
    content.readBytes(body, content.readableBytes());
    return true;
  }

  boolean isCompressed() {
    return HttpBodyDecoder.isCompressed(head.headers());
  }

  /** Returns how long the service keeps the idle connection open, as far as it says. */
  long getKeepAliveNanos() {
    if (!HttpUtil.isKeepAlive(head)) {
      return 0;
    }
    Matcher timeout = KEEP_ALIVE_TIMEOUT.matcher(head.headers().get("Keep-Alive", ""));
    return timeout.find()
        ? TimeUnit.SECONDS.toNanos(Long.parseLong(timeout.group(1)))
        : Long.MAX_VALUE;
  }

  AttemptResult classifyResponse() {
    try {
      ServiceResponse response =
          new ServiceResponse(
              head.status().code(),
              head.headers().entries(),
              JsonRedaction.redactProperties(
                  HttpBodyDecoder.decodeBody(head.headers(), body.toByteArray()),
                  redactedProperties),
              request);
      return isEndVerified() || classifier.isBodyComplete(response)
          ? AttemptResult.classifyHttpResponse(classifier, response, retryAfterMillis)
          : classifyHead(
              "the body may be truncated, because the connection closed after "
                  + body.size()
                  + " bytes without a Content-Length; see ResponseClassifier.isBodyComplete");
    } catch (IOException exception) {
      return classifyHead(String.valueOf(exception.getMessage()));
    } catch (Exception | Error exception) {
      return describeClassifierFailure(exception);
    }
  }

  /**
   * Classifies a response whose body is unusable for {@code reason}. Its head alone can show that
   * the request was not processed, if the default classifier agrees with the service's.
   */
  AttemptResult classifyHead(String reason) {
    ServiceResponse response =
        new ServiceResponse(head.status().code(), head.headers().entries(), new byte[0], request);
    ResponseClassifier.Verdict verdict = ResponseClassifier.classifyByStatus(response);
    String description = "HTTP status " + response.status() + ": " + reason;
    try {
      return switch (verdict) {
        case NOT_PROCESSED, REFUSED_IF_REPEATED, CONFLICT, UNKNOWN ->
            verdict != ResponseClassifier.Verdict.UNKNOWN
                    && classifier.classify(response) == verdict
                ? AttemptResult.classifyHttpResponse(_ -> verdict, response, retryAfterMillis)
                : new AttemptResult.Ambiguous(description, retryAfterMillis);
        default -> new AttemptResult.Unusable(description, retryAfterMillis);
      };
    } catch (Exception | Error exception) {
      return describeClassifierFailure(exception);
    }
  }

  /** Returns whether the framing, or the checksum of a coding, would have shown a truncation. */
  private boolean isEndVerified() {
    return HttpUtil.isContentLengthSet(head)
        || HttpUtil.isTransferEncodingChunked(head)
        || STATUSES_WITHOUT_BODY.contains(head.status().code())
        || HttpBodyDecoder.endsWithChecksum(head.headers(), body.toByteArray());
  }

  /** The message may quote the response, which may echo the request's credentials. */
  private AttemptResult describeClassifierFailure(Throwable failure) {
    return new AttemptResult.Ambiguous(
        "HTTP status %d: the classifier threw %s"
            .formatted(head.status().code(), failure.getClass().getName()),
        retryAfterMillis);
  }
}
