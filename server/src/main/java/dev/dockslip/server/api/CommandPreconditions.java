package dev.dockslip.server.api;

import dev.dockslip.client.Admin;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.zip.CRC32C;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * Makes an operator's command conditional on {@code If-Match}. A request that a proxy has delayed
 * equals a new one byte for byte, so only its sender can say which state it is meant for.
 *
 * <p>An entity tag is a checksum of the cluster and the command, a dot, and the deflated result of
 * {@link Admin#readCondition} in Base64.
 */
final class CommandPreconditions {
  private static final String ANY_STATE = "*";

  /** Exceeds the condition of a command on the largest number of partitions. */
  private static final int MAX_CONDITION_BYTES = 1 << 20;

  private CommandPreconditions() {}

  /**
   * Runs {@code command} on the state that the request names. Without {@code If-Match}, it fails
   * with status 428 and the entity tag of the current state.
   *
   * @param action distinguishes the routes that have equal parameters
   */
  static <T> CompletableFuture<T> runCommand(
      DockslipClient client,
      ApiRequest request,
      String action,
      Function<Admin, CompletableFuture<T>> command) {
    Admin admin = client.getAdmin();
    String scope = computeScope(client, request, action);
    String tag = request.headers().get("if-match");
    if (tag == null) {
      return admin
          .readCondition(command::apply)
          .thenApply(
              condition -> {
                String etag = '"' + scope + encodeCondition(condition) + '"';
                throw new Problem(
                        ProblemType.PRECONDITION_REQUIRED,
                        "repeat the request with this response's ETag as its If-Match header, so that a delayed request cannot undo a later command")
                    .addHeader("etag", etag)
                    .addMember("etag", etag);
              });
    }
    return command.apply(
        tag.equals(ANY_STATE) ? admin : admin.withCondition(decodeCondition(tag, scope)));
  }

  private static String computeScope(DockslipClient client, ApiRequest request, String action) {
    ByteWriter writer =
        new ByteWriter().writeString(client.getPlacement().clusterId() + "/" + action);
    new TreeMap<>(request.parameters())
        .forEach((name, value) -> writer.writeString(name).writeString(value));
    CRC32C checksum = new CRC32C();
    checksum.update(writer.toByteArray());
    return Long.toHexString(checksum.getValue()) + ".";
  }

  private static String encodeCondition(byte[] condition) {
    try (InputStream deflated = new DeflaterInputStream(new ByteArrayInputStream(condition))) {
      return Base64.getUrlEncoder().withoutPadding().encodeToString(deflated.readAllBytes());
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    }
  }

  /** A proxy that compresses the response may mark its tag as weak, and a shell drops quotes. */
  private static byte[] decodeCondition(String tag, String scope) {
    String text = tag.replaceAll("^W/|\"", "");
    if (!text.startsWith(scope)) {
      throw new Problem(
          ProblemType.PRECONDITION_FAILED,
          "header If-Match was not issued for this cluster, command and parameters");
    }
    try (InputStream condition =
        new InflaterInputStream(
            new ByteArrayInputStream(
                Base64.getUrlDecoder().decode(text.substring(scope.length()))))) {
      return condition.readNBytes(MAX_CONDITION_BYTES);
    } catch (IOException | IllegalArgumentException cause) {
      throw new IllegalArgumentException(
          "header If-Match is malformed: " + cause.getMessage(), cause);
    }
  }
}
