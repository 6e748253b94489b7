package dev.dockslip.server.http;

import dev.dockslip.client.netty.BufferBudget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Charges an incomplete head or trailer to a budget, which closes the connection if it stalls. */
final class BudgetedRequestDecoder extends HttpRequestDecoder {
  /** The objects of one parsed header, without its text. */
  static final int HEADER_OVERHEAD_BYTES = 144;

  /** A name of one letter, a colon and the line's end. */
  private static final int MIN_HEADER_BYTES = 3;

  private final BufferBudget.Transfer transfer;

  /** The bytes that have been parsed since the last message was passed on. */
  private long parsedBytes;

  private final IncompleteHeaders incompleteHeaders;

  /** Keeps the latest headers or trailers that the decoder has begun, until it passes them on. */
  private static final class IncompleteHeaders {
    private @Nullable HttpHeaders headers;

    HttpHeadersFactory wrapFactory(HttpHeadersFactory factory) {
      return new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          headers = factory.newHeaders();
          return headers;
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return factory.newEmptyHeaders();
        }
      };
    }
  }

  BudgetedRequestDecoder(HttpDecoderConfig config, BufferBudget.Transfer transfer) {
    this(config, transfer, new IncompleteHeaders());
  }

  private BudgetedRequestDecoder(
      HttpDecoderConfig config, BufferBudget.Transfer transfer, IncompleteHeaders incomplete) {
    super(
        config
            .clone()
            .setHeadersFactory(incomplete.wrapFactory(config.getHeadersFactory()))
            .setTrailersFactory(incomplete.wrapFactory(config.getTrailersFactory())));
    this.transfer = transfer;
    incompleteHeaders = incomplete;
  }

  /**
   * Frees the parsed headers at the close itself. The decoder would do so in a later task, and one
   * poll of the JDK's selector can first return any number of sockets.
   */
  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    var _ =
        context
            .channel()
            .closeFuture()
            .addListener(
                _ -> {
                  if (incompleteHeaders.headers != null) {
                    incompleteHeaders.headers.clear();
                  }
                });
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    super.channelRead(context, message);
    transfer.setBufferedBytes(
        parsedBytes * (HEADER_OVERHEAD_BYTES / MIN_HEADER_BYTES) + internalBuffer().capacity());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf buffer, List<Object> messages)
      throws Exception {
    int startIndex = buffer.readerIndex();
    super.decode(context, buffer, messages);
    if (messages.isEmpty()) {
      parsedBytes += buffer.readerIndex() - startIndex;
    } else {
      parsedBytes = 0;
      incompleteHeaders.headers = null;
      transfer.setBufferedBytes(0);
    }
  }
}
