package dev.dockslip.server.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.RestRequest;
import dev.dockslip.api.ServiceEndpoint;
import io.netty.handler.codec.http.FullHttpRequest;
import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HttpRequestFactoryTest {
  @Test
  void headersOfARequestReplaceThoseOfItsEndpoint() {
    URI uri = URI.create("http://127.0.0.1:1/");
    Map<String, String> defaults =
        Map.of("Account", "platform", "Content-Type", "application/json", "Version", "2");
    HttpRequestFactory factory =
        new HttpRequestFactory(
            new ServiceEndpoint.Http(uri, () -> defaults),
            HttpRoute.of(uri),
            /* reusesConnections= */ true);
    RestRequest rest =
        RestRequest.post("/holds")
            .withHeader("account", "carrier-7")
            .withBody(new RestRequest.Text("text/csv", "a,b"));

    FullHttpRequest request = factory.createRestRequest(rest);
    factory.addAttemptHeaders(request, rest, "id", /* traceContext= */ null, /* token= */ null);

    assertThat(request.headers().getAll("Account")).containsExactly("carrier-7");
    assertThat(request.headers().getAll("Content-Type")).containsExactly("text/csv");
    assertThat(request.headers().getAll("Version")).containsExactly("2");
  }
}
