package dev.dockslip.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.regex.Pattern;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;

/** The SDK takes any body with status 200, even none or a proxy's HTML, for an empty listing. */
final class ListingValidator implements ExecutionInterceptor {
  private static final Pattern ROOT_ELEMENT = Pattern.compile("<List(Bucket|Versions)Result\\b");

  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    boolean isListing =
        context.request() instanceof ListObjectsV2Request
            || context.request() instanceof ListObjectVersionsRequest;
    if (!isListing || !context.httpResponse().isSuccessful()) {
      return context.responseBody();
    }
    try (InputStream input = context.responseBody().orElseGet(InputStream::nullInputStream)) {
      byte[] body = input.readAllBytes();
      if (!ROOT_ELEMENT.matcher(new String(body, UTF_8)).find()) {
        throw RetryableException.create("the response has a successful status, but no listing");
      }
      return Optional.of(new ByteArrayInputStream(body));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
