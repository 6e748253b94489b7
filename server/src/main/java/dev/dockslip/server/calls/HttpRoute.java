package dev.dockslip.server.calls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.MalformedURLException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.URL;
import java.net.URLDecoder;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * How the requests for a service's URI are addressed.
 *
 * @param host an IPv6 address is in brackets
 * @param authority the value of the {@code Host} header
 * @param authorization the URI's user information as the value of that header
 * @param proxy the HTTP proxy that the JVM's settings select
 */
record HttpRoute(
    String host,
    int port,
    boolean usesTls,
    String authority,
    String requestTarget,
    @Nullable String authorization,
    @Nullable InetSocketAddress proxy) {
  static HttpRoute of(URI uri) {
    URL url = convertToUrl(uri);
    boolean usesTls = url.getProtocol().equals("https");
    String authority = url.getHost() + (url.getPort() >= 0 ? ":" + url.getPort() : "");
    String target = (url.getPath().isEmpty() ? "/" : "") + url.getFile();
    String origin = url.getProtocol() + "://" + authority;
    Proxy proxy = ProxySelector.getDefault().select(URI.create(origin)).getFirst();
    boolean usesProxy = proxy.type() == Proxy.Type.HTTP;
    return new HttpRoute(
        url.getHost(),
        url.getPort() >= 0 ? url.getPort() : url.getDefaultPort(),
        usesTls,
        authority,
        usesProxy && !usesTls ? origin + target : target,
        url.getUserInfo() == null ? null : encodeCredentials(url.getUserInfo()),
        usesProxy ? (InetSocketAddress) proxy.address() : null);
  }

  /** Appends an encoded {@code path} and {@code query}, which may be empty, to the URI's own. */
  String extendTarget(String path, String query) {
    String[] parts = requestTarget.split("\\?", 2);
    String basePath =
        !path.isEmpty() && parts[0].endsWith("/")
            ? parts[0].substring(0, parts[0].length() - 1)
            : parts[0];
    String baseQuery = parts.length > 1 ? parts[1] : "";
    String fullQuery =
        baseQuery.isEmpty() || query.isEmpty() ? baseQuery + query : baseQuery + "&" + query;
    return basePath + path + (fullQuery.isEmpty() ? "" : "?" + fullQuery);
  }

  /** Unlike {@link URI}, {@link URL} parses a host name with an underscore. */
  private static URL convertToUrl(URI uri) {
    try {
      return URI.create(uri.toASCIIString()).toURL();
    } catch (MalformedURLException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** ISO 8859-1 keeps each percent-encoded byte as it is. */
  private static String encodeCredentials(String userInfo) {
    String credentials = userInfo.contains(":") ? userInfo : userInfo + ":";
    String decoded = URLDecoder.decode(credentials.replace("+", "%2B"), ISO_8859_1);
    return "Basic " + Base64.getEncoder().encodeToString(decoded.getBytes(ISO_8859_1));
  }
}
