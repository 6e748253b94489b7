package dev.dockslip.engine;

import dev.dockslip.api.Application;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the deletion of what a node's application still uses. A node does so whether or not it
 * leads the request's partition, so that a client can ask all nodes first.
 */
final class DeletionGuard {
  private DeletionGuard() {}

  /** Returns the refusal of {@code request}, or null if {@code application} permits it. */
  static Response.@Nullable Failure findRefusal(Application application, Request request) {
    if (request instanceof Request.PurgeKeyType purge) {
      return Stream.concat(Stream.of(application), application.otherVersions().values().stream())
          .filter(version -> version.keyTypes().containsKey(purge.keyType()))
          .map(
              version ->
                  new Response.Failure(
                      ErrorCode.CONFLICT,
                      "application version %s has key type '%s'; only a type that no configured jar has can be purged"
                          .formatted(version.version(), purge.keyType())))
          .findFirst()
          .orElse(null);
    }
    if (request instanceof Request.DeleteSubscription deletion
        && application
            .outputs()
            .getOrDefault(deletion.output(), List.of())
            .contains(deletion.subscription())) {
      return new Response.Failure(
          ErrorCode.CONFLICT,
          "subscription '%s' is declared by the application; remove it there first"
              .formatted(deletion.subscription()));
    }
    return null;
  }
}
