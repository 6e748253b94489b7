package benchmark;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.Map;

/** Blocking HTTP requests on kept-alive connections. */
final class Http {
    private static final int TOO_MANY_REQUESTS = 429;

    private Http() {}

    /** Returns the response's body. A request that exceeds a rate limit is repeated after its Retry-After. */
    static byte[] postRequest(URI uri, Map<String, String> headers, byte[] body) {
        try {
            while (true) {
                var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
                headers.forEach(connection::setRequestProperty);
                connection.setReadTimeout(60_000);
                connection.setDoOutput(true);
                connection.getOutputStream().write(body);
                if (connection.getResponseCode() != TOO_MANY_REQUESTS) {
                    try (InputStream response = connection.getInputStream()) {
                        return response.readAllBytes();
                    }
                }
                connection.getErrorStream().close();
                Thread.sleep(Duration.ofSeconds(connection.getHeaderFieldInt("Retry-After", 1)));
            }
        } catch (IOException | InterruptedException exception) {
            throw new IllegalStateException("POST " + uri + " failed", exception);
        }
    }
}
