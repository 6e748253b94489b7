package dev.dockslip.server.calls;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Codec;
import dev.dockslip.protocol.Limits;
import dev.dockslip.server.http.ContentCodings;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Undoes the codings and the charset that a response's headers declare. */
final class HttpBodyDecoder {
  static final String OVERSIZE_REASON =
      "the response exceeds the limit of " + Limits.MAX_PAYLOAD_BYTES + " bytes";

  /** Some servers add a charset to binary media types too, whose bytes must stay as they are. */
  private static final Pattern TEXT_TYPE_WITH_CHARSET =
      Pattern.compile(
          "(?:text/[^;]+|[^;]+(?:json|xml|urlencoded)\\s*)(?:;.*)?;\\s*charset\\s*=\\s*\"?([^\";\\s]+).*",
          Pattern.CASE_INSENSITIVE);

  private HttpBodyDecoder() {}

  static boolean isCompressed(HttpHeaders headers) {
    return !ContentCodings.listCodings(headers).isEmpty();
  }

  /** Returns {@code body} decompressed and, if it is text with a declared charset, as UTF-8. */
  static byte[] decodeBody(HttpHeaders headers, byte[] body) throws IOException {
    if (body.length == 0) {
      return body;
    }
    byte[] bytes = body;
    for (String coding : ContentCodings.listCodings(headers).reversed()) {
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

  private static byte[] decompressBody(String coding, byte[] bytes) throws IOException {
    try (InputStream input = ContentCodings.openContent(coding, bytes)) {
      return input.readNBytes(Limits.MAX_PAYLOAD_BYTES + 1);
    } catch (IOException exception) {
      throw new IOException(
          "cannot decode the response's coding '" + coding + "': " + exception, exception);
    }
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
}
