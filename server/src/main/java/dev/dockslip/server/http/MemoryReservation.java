package dev.dockslip.server.http;

/** What a running request holds of the listener's budget. Used on the HTTP loop only. */
public interface MemoryReservation {
  /** Adds {@code byteCount} until the request has its response, or returns false. */
  boolean tryReserveBytes(int byteCount);
}
