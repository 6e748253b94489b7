package dev.dockslip.engine.invocation;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.List;

/** The id that a run's {@code callAsync} has returned, which a journaled request may contain. */
public record AsyncCallId(String callId, String name, String service) {
  public static List<AsyncCallId> fromRequests(List<CallRequest> requests) {
    return requests.isEmpty()
        ? List.of()
        : requests.stream()
            .map(request -> new AsyncCallId(request.callId(), request.name(), request.service()))
            .toList();
  }

  static AsyncCallId readFrom(ByteReader reader) {
    return new AsyncCallId(reader.readString(), reader.readString(), reader.readString());
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(callId).writeString(name).writeString(service);
  }
}
