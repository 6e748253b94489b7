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
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request's body that is compressed, or is JSON in another charset than UTF-8. */
final class EncodedBody {
  private static final int CHUNK_LENGTH = 16 << 10;
  private static final int SLICE_CHUNK_COUNT = 16;

  private final @Nullable String coding;
  private final Charset charset;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream(0);

  /** Null until the first slice. */
  private @Nullable InputStream content;

  /** Reads {@link #content}, unless that is UTF-8. */
  private @Nullable Reader text;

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
   * Passes the next slice of the decoded body to {@code receiver} in small chunks, so that it can
   * end the decoding at its limit by throwing. Returns whether the body has ended.
   */
  boolean decodeSlice(Consumer<ByteBuf> receiver) {
    try {
      if (content == null) {
        content =
            coding == null
                ? new ByteArrayInputStream(bytes.toByteArray())
                : ContentCodings.openContent(coding, bytes.toByteArray());
        text = charset.equals(UTF_8) ? null : new InputStreamReader(content, charset.newDecoder());
      }
      for (int count = 0; count < SLICE_CHUNK_COUNT; count++) {
        byte[] chunk = text == null ? content.readNBytes(CHUNK_LENGTH) : readUtf8Chunk(text);
        if (chunk.length == 0) {
          return true;
        }
        receiver.accept(Unpooled.wrappedBuffer(chunk));
      }
      return false;
    } catch (IOException exception) {
      throw new IllegalArgumentException(
          "the body does not have its declared coding (%s) and charset (%s): %s"
              .formatted(coding == null ? "none" : coding, charset, exception),
          exception);
    }
  }

  /** Frees the inflater's native memory. */
  void close() {
    try {
      if (content != null) {
        content.close();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** A chunk does not end within a surrogate pair. */
  private static byte[] readUtf8Chunk(Reader reader) throws IOException {
    char[] characters = new char[CHUNK_LENGTH + 1];
    int length = Math.max(0, reader.read(characters, 0, CHUNK_LENGTH));
    if (length > 0 && Character.isHighSurrogate(characters[length - 1])) {
      length += Math.max(0, reader.read(characters, length, 1));
    }
    ByteBuffer encoded = UTF_8.newEncoder().encode(CharBuffer.wrap(characters, 0, length));
    return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(encoded));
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
