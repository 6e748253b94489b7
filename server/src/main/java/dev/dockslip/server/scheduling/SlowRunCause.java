package dev.dockslip.server.scheduling;

/** Why a run of a handler is slow. */
enum SlowRunCause {
  BLOCKING,
  CPU_BOUND
}
