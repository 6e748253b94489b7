package dev.dockslip.verification.simulation.checker;

/** A broken promise, and the name of the checker that found it. */
public record Violation(String checker, String description) {}
