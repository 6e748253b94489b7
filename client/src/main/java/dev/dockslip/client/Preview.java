package dev.dockslip.client;

/** A value that a handler passed to {@code preview}. It may come from a run that never commits. */
public record Preview<T>(String keyType, String key, T value) {}
