package dev.dockslip.server.api;

import dev.dockslip.client.ManualConsumer;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Makes a claim that would undo a recent deletion conditional on {@code If-Match}, like the {@link
 * CommandPreconditions commands}. The entity tag has the time of that deletion.
 */
final class ClaimPreconditions {
  /** A proxy that compresses the response may mark its tag as weak, and a shell drops quotes. */
  private static final Pattern TAG_PATTERN = Pattern.compile("(?:W/)?\"?deleted-(\\d{1,18})\"?");

  private ClaimPreconditions() {}

  /** Returns the time of the last deletion that the sender of {@code request} knows of. */
  static long getMaxDeletionTime(ApiRequest request) {
    String tag = request.headers().get("if-match");
    if (tag == null) {
      return 0;
    }
    if (tag.equals("*")) {
      return Long.MAX_VALUE;
    }
    Matcher matcher = TAG_PATTERN.matcher(tag);
    if (!matcher.matches()) {
      throw new Problem(
          ProblemType.PRECONDITION_FAILED, "header If-Match was not issued for a claim");
    }
    return Long.parseLong(matcher.group(1));
  }

  /** Fails with {@code failure}, or with status 428 if the claim only lacks its precondition. */
  static CompletableFuture<Void> describeFailure(
      ApiRequest request, ManualConsumer<?> consumer, Throwable failure) {
    Problem problem = Problem.fromFailure(failure);
    if (problem.getType() != ProblemType.PRECONDITION_FAILED
        || request.headers().get("if-match") != null) {
      return CompletableFuture.failedFuture(failure);
    }
    return consumer
        .readDeletionTime()
        .thenAccept(
            time -> {
              String etag = "\"deleted-" + time + "\"";
              throw new Problem(
                      ProblemType.PRECONDITION_REQUIRED,
                      "the subscription was deleted within the last hour, possibly after this claim was sent. To create it again, repeat the request with this response's ETag as its If-Match header")
                  .addHeader("etag", etag)
                  .addMember("etag", etag)
                  .addMember("outcome", problem.getOutcome());
            });
  }
}
