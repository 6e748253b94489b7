package dev.dockslip.server.calls;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Codec;
import dev.dockslip.protocol.Limits;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Locale;
import java.util.function.IntSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;

/**
 * Undoes the codings and the charset that a response's headers declare. Netty's decompressor does
 * not fit: it passes on a truncated stream, and an unknown coding, without an error.
 */
final class HttpBodyDecoder {
  static final String OVERSIZE_REASON =
      "the response exceeds the limit of " + Limits.MAX_PAYLOAD_BYTES + " bytes";

  private static final Pattern LIST_SEPARATOR = Pattern.compile("\\s*,\\s*");

  /** Some servers add a charset to binary media types too, whose bytes must stay as they are. */
  private static final Pattern TEXT_TYPE_WITH_CHARSET =
      Pattern.compile(
          "(?:text/[^;]+|[^;]+(?:json|xml|urlencoded)\\s*)(?:;.*)?;\\s*charset\\s*=\\s*\"?([^\";\\s]+).*",
          Pattern.CASE_INSENSITIVE);

  private static final int GZIP_TRAILER_BYTES = 8;

  private HttpBodyDecoder() {}

  /** Returns the compression codings in the order in which the service applied them. */
  private static List<String> listCodings(HttpHeaders headers) {
    return Stream.of(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderNames.TRANSFER_ENCODING)
        .flatMap(name -> headers.getAll(name).stream())
        .flatMap(value -> LIST_SEPARATOR.splitAsStream(value.toLowerCase(Locale.ROOT)))
        .filter(coding -> !List.of("", "identity", "chunked").contains(coding))
        .toList();
  }

  static boolean isCompressed(HttpHeaders headers) {
    return !listCodings(headers).isEmpty();
  }

  /** Returns {@code body} decompressed and, if it is text with a declared charset, as UTF-8. */
  static byte[] decodeBody(HttpHeaders headers, byte[] body) throws IOException {
    if (body.length == 0) {
      return body;
    }
    byte[] bytes = body;
    for (String coding : listCodings(headers).reversed()) {
      bytes = decompressBody(coding, bytes);
      if (bytes.length > Limits.MAX_PAYLOAD_BYTES) {
        throw new IOException(OVERSIZE_REASON);
      }
    }
    Matcher type = TEXT_TYPE_WITH_CHARSET.matcher(headers.get(HttpHeaderNames.CONTENT_TYPE, ""));
    return type.matches() ? convertToUtf8(type.group(1), bytes) : bytes;
  }

  /** Returns whether {@code body}, which {@link #decodeBody} has accepted, had a checksum. */
  static boolean endsWithChecksum(HttpHeaders headers, byte[] body) {
    return body.length > 0 && isCompressed(headers);
  }

  /** Each stream buffers all of {@code bytes}, so its inflater knows how many are unused. */
  private static byte[] decompressBody(String coding, byte[] bytes) throws IOException {
    int bufferSize = Math.max(1, bytes.length);
    try {
      switch (coding) {
        case "gzip", "x-gzip" -> {
          try (GzipStream input = new GzipStream(new ByteArrayInputStream(bytes), bufferSize)) {
            return readContent(input, bytes, input::countUnusedBytes);
          }
        }
        case "deflate" -> {
          try (Inflater inflater = new Inflater();
              InputStream input =
                  new InflaterInputStream(new ByteArrayInputStream(bytes), inflater, bufferSize)) {
            return readContent(input, bytes, inflater::getRemaining);
          }
        }
        default -> throw new IOException("only gzip and deflate are supported");
      }
    } catch (IOException exception) {
      throw new IOException(
          "cannot decode the response's coding '" + coding + "': " + exception, exception);
    }
  }

  /** The JDK's streams ignore what follows a checksum, such as an incomplete gzip header. */
  private static byte[] readContent(InputStream input, byte[] bytes, IntSupplier unusedByteCount)
      throws IOException {
    byte[] content = input.readNBytes(Limits.MAX_PAYLOAD_BYTES + 1);
    int unusedCount = content.length > Limits.MAX_PAYLOAD_BYTES ? 0 : unusedByteCount.getAsInt();
    for (int index = bytes.length - unusedCount; index < bytes.length; index++) {
      if (bytes[index] != 0
          && bytes[index] != '\r'
          && bytes[index] != '\n'
          && bytes[index] != ' ') {
        throw new IOException("the last " + unusedCount + " bytes are truncated or invalid");
      }
    }
    return content;
  }

  /** Bytes that are declared as UTF-8 are journaled unchanged, and their codec validates them. */
  private static byte[] convertToUtf8(String charsetName, byte[] bytes) throws IOException {
    try {
      Charset charset = Charset.forName(charsetName);
      return charset.equals(UTF_8)
          ? bytes
          : Codec.utf8().encode(charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
    } catch (CharacterCodingException | IllegalArgumentException exception) {
      throw new IOException(
          "cannot decode the response's charset '" + charsetName + "': " + exception, exception);
    }
  }

  private static final class GzipStream extends GZIPInputStream {
    GzipStream(InputStream input, int bufferSize) throws IOException {
      super(input, bufferSize);
    }

    /** Returns the buffered bytes after the last complete member, at the end of the stream. */
    int countUnusedBytes() {
      return inf.getRemaining() - GZIP_TRAILER_BYTES;
    }
  }
}
