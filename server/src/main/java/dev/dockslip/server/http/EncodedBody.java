package dev.dockslip.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.Charset;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request's body that is compressed, or is JSON in another charset than UTF-8. */
final class EncodedBody {
  private final @Nullable String coding;
  private final Charset charset;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream(0);

  private EncodedBody(@Nullable String coding, Charset charset) {
    this.coding = coding;
    this.charset = charset;
  }

  /**
   * Returns null if the body of {@code request} needs no decoding. Throws {@link Problem} if its
   * coding or charset is unsupported.
   */
  static @Nullable EncodedBody createIfEncoded(ApiRequest request) {
    if (request.mediaType().isEmpty()) {
      return null;
    }
    // No limit could bound the work of an inner coding that yields no output.
    List<String> codings = ContentCodings.listCodings(request.headers());
    if (codings.size() > 1 || !ContentCodings.SUPPORTED_CODINGS.containsAll(codings)) {
      throw new Problem(
              ProblemType.UNSUPPORTED_MEDIA_TYPE,
              "the body's codings are " + codings + "; expected gzip, deflate or none")
          .addHeader("accept-encoding", "gzip, deflate");
    }
    Charset charset = request.mediaType().contains("json") ? findCharset(request) : UTF_8;
    return codings.isEmpty() && charset.equals(UTF_8)
        ? null
        : new EncodedBody(codings.isEmpty() ? null : codings.getFirst(), charset);
  }

  void addChunk(ByteBuf chunk) {
    bytes.writeBytes(ByteBufUtil.getBytes(chunk));
  }

  /**
   * Passes the decoded body to {@code receiver} in small chunks, so that it can end the decoding at
   * its limit by throwing.
   */
  void decodeBody(Consumer<ByteBuf> receiver) {
    OutputStream output =
        new OutputStream() {
          @Override
          public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
          }

          @Override
          public void write(byte[] chunk, int offset, int length) {
            receiver.accept(Unpooled.wrappedBuffer(chunk, offset, length));
          }
        };
    try (InputStream input =
        coding == null
            ? new ByteArrayInputStream(bytes.toByteArray())
            : ContentCodings.openContent(coding, bytes.toByteArray())) {
      if (charset.equals(UTF_8)) {
        input.transferTo(output);
      } else {
        Writer writer = new OutputStreamWriter(output, UTF_8.newEncoder());
        new InputStreamReader(input, charset.newDecoder()).transferTo(writer);
        writer.flush();
      }
    } catch (IOException exception) {
      throw new IllegalArgumentException(
          "the body does not have its declared coding (%s) and charset (%s): %s"
              .formatted(coding == null ? "none" : coding, charset, exception),
          exception);
    }
  }

  private static Charset findCharset(ApiRequest request) {
    CharSequence parameter =
        HttpUtil.getCharsetAsSequence(request.headers().get(HttpHeaderNames.CONTENT_TYPE));
    if (parameter == null) {
      return UTF_8;
    }
    String name = parameter.toString().replace("\"", "").strip();
    try {
      return Charset.forName(name);
    } catch (IllegalArgumentException _) {
      throw new Problem(
          ProblemType.UNSUPPORTED_MEDIA_TYPE,
          "header Content-Type has the unknown charset '" + name + "'");
    }
  }
}
