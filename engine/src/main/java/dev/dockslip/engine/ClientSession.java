package dev.dockslip.engine;

import dev.dockslip.engine.input.ClientClock;
import dev.dockslip.engine.input.Session;
import dev.dockslip.engine.input.SharedReports;
import dev.dockslip.engine.processor.ReadResponses;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.transport.Connection;

/** One client connection. */
final class ClientSession implements Session {
  private final Connection connection;
  private final ClientClock clientClock = new ClientClock();
  private final SharedReports sharedReports = new SharedReports();
  private final ResponseCoalescer responses;
  private volatile boolean isOpen = true;

  ClientSession(Connection connection, WriteScheduler writeScheduler) {
    this.connection = connection;
    responses = new ResponseCoalescer(writeScheduler, this::writeFrame);
  }

  @Override
  public void sendFrame(byte[] frame) {
    responses.sendFrame(frame);
  }

  ResponseCoalescer getResponses() {
    return responses;
  }

  private void writeFrame(byte[] frame) {
    connection.send(connection.ensureCapacity(frame.length) ? frame : refuseIfRead(frame));
  }

  private static byte[] refuseIfRead(byte[] frame) {
    FrameCodec.Header header = FrameCodec.decodeHeader(frame);
    return ReadResponses.containsType(header.type())
        ? FrameCodec.encode(
            new Frame(header.requestId(), ReadResponses.createRefusal(frame.length)))
        : frame;
  }

  /** Sends {@code frame} unless the client is behind. */
  void offerFrame(byte[] frame) {
    if (connection.isWritable()) {
      responses.flushFrames();
      connection.send(frame);
    }
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public boolean isPeer() {
    return false;
  }

  @Override
  public ClientClock getClientClock() {
    return clientClock;
  }

  @Override
  public SharedReports findSharedReports() {
    return sharedReports;
  }

  /** Takes in an answer to a query of any partition, which arrived at {@code nowNanos}. */
  void recordReport(Request.ReportInputs report, long nowNanos) {
    clientClock.addSample(report.queryNanos(), report.reportNanos(), nowNanos);
    if (report.queryNanos() <= nowNanos) {
      sharedReports.recordReport(report);
    }
  }

  void markClosed() {
    isOpen = false;
  }
}
