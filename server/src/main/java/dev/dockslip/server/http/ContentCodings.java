package dev.dockslip.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;

/**
 * The compression of HTTP bodies. Netty's decompressor does not fit: it passes on a truncated
 * stream, and an unknown coding, without an error.
 */
public final class ContentCodings {
  static final List<String> SUPPORTED_CODINGS = List.of("gzip", "x-gzip", "deflate");

  private static final Pattern LIST_SEPARATOR = Pattern.compile("\\s*,\\s*");
  private static final int GZIP_TRAILER_BYTES = 8;

  /** {@link GZIPInputStream#read} calls itself at the end of each member. */
  private static final int MAX_EMPTY_MEMBER_COUNT = 256;

  private ContentCodings() {}

  /** Returns the compression codings in the order in which the sender applied them. */
  public static List<String> listCodings(HttpHeaders headers) {
    if (!headers.contains(HttpHeaderNames.CONTENT_ENCODING)
        && !headers.contains(HttpHeaderNames.TRANSFER_ENCODING)) {
      return List.of();
    }
    return Stream.of(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderNames.TRANSFER_ENCODING)
        .flatMap(name -> headers.getAll(name).stream())
        .flatMap(value -> LIST_SEPARATOR.splitAsStream(value.toLowerCase(Locale.ROOT)))
        .filter(coding -> !List.of("", "identity", "chunked").contains(coding))
        .toList();
  }

  /**
   * Returns the decompressed {@code bytes}. The stream fails at its end if they are truncated or
   * corrupt. It buffers all of {@code bytes}, so its inflater knows how many are unused.
   */
  public static InputStream openContent(String coding, byte[] bytes) throws IOException {
    if (!SUPPORTED_CODINGS.contains(coding)) {
      throw new IOException("only gzip and deflate are supported");
    }
    InputStream input = new ByteArrayInputStream(bytes);
    int bufferSize = Math.max(1, bytes.length);
    if (coding.equals("deflate")) {
      return new InflaterInputStream(input) {
        {
          buf = new byte[bufferSize];
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
          int count = super.read(target, offset, length);
          return count < 0 ? checkEnd(bytes, inf.getRemaining()) : count;
        }
      };
    }
    return new GZIPInputStream(input, bufferSize) {
      private int recursionDepth;

      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        if (++recursionDepth > MAX_EMPTY_MEMBER_COUNT) {
          throw new IOException(
              "about " + MAX_EMPTY_MEMBER_COUNT + " consecutive members are empty");
        }
        int count = super.read(target, offset, length);
        recursionDepth = 0;
        return count < 0 ? checkEnd(bytes, inf.getRemaining() - GZIP_TRAILER_BYTES) : count;
      }
    };
  }

  /** The JDK's streams ignore what follows a checksum, such as an incomplete gzip header. */
  private static int checkEnd(byte[] bytes, int unusedCount) throws IOException {
    for (int index = bytes.length - unusedCount; index < bytes.length; index++) {
      if (bytes[index] != 0
          && bytes[index] != '\r'
          && bytes[index] != '\n'
          && bytes[index] != ' ') {
        throw new IOException("the last " + unusedCount + " bytes are truncated or invalid");
      }
    }
    return -1;
  }
}
