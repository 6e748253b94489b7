package dev.dockslip.engine.processor;

import dev.dockslip.engine.input.Session;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Response;

/** Where the answer to a request goes. */
public record Caller(Session session, long requestId) {
  /** Sends {@code response} at once. Called on the event loop. */
  public void respond(Response response) {
    session.sendFrame(encodeResponse(response));
  }

  public byte[] encodeResponse(Response response) {
    return FrameCodec.encode(new Frame(requestId, response));
  }
}
