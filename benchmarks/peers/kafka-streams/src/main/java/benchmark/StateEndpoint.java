package benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.dockslip.api.Codec;
import dev.dockslip.benchmarks.fleet.verify.StoredShipment;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.apache.kafka.common.utils.Utils;

/** Lets the driver read the fleet's stores in the Streams process, in batches over loopback HTTP. */
final class StateEndpoint {
    private static final int PORT = 22019;
    private static final Codec<StoredShipment[]> CODEC = Codec.json(StoredShipment[].class);

    private StateEndpoint() {}

    static void startServer(Map<Integer, FleetStores> storesByPartition) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", PORT), 0);
        server.setExecutor(Executors.newCachedThreadPool());
        server.createContext("/", exchange -> handleRequest(exchange, storesByPartition));
        server.start();
    }

    static List<StoredShipment> fetchShipments(List<String> keys) {
        URI uri = URI.create("http://127.0.0.1:" + PORT + "/");
        return List.of(CODEC.decode(Http.postRequest(uri, Map.of(), String.join(",", keys).getBytes(UTF_8))));
    }

    private static void handleRequest(HttpExchange exchange, Map<Integer, FleetStores> storesByPartition)
            throws IOException {
        try (exchange) {
            String[] keys = new String(exchange.getRequestBody().readAllBytes(), UTF_8).split(",");
            byte[] body = CODEC.encode(Arrays.stream(keys).map(key -> {
                int partition = Utils.toPositive(Utils.murmur2(key.getBytes(UTF_8))) % storesByPartition.size();
                return storesByPartition.get(partition).readShipment(key);
            }).toArray(StoredShipment[]::new));
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
