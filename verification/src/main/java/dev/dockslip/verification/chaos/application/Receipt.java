package dev.dockslip.verification.chaos.application;

/** The one emit of each invocation. {@code ledger} is the key's state after it. */
public record Receipt(int key, Invocation invocation, Ledger ledger) {}
