package dev.dockslip.benchmarks.fleet.application;

/** A point on the earth, in degrees. */
public record Position(double lat, double lon) {}
