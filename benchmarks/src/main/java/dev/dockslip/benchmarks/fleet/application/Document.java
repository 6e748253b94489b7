package dev.dockslip.benchmarks.fleet.application;

/** A value of about 1 KB that is written at booking, and that no invocation reads. */
public record Document(String id, String text) {}
