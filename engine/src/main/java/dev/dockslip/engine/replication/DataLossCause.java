package dev.dockslip.engine.replication;

/** Why all replicas of a node are recovering. The ordinal is stored. */
enum DataLossCause {
  NONE(""),
  EMPTY("its data directory was empty"),
  CORRUPT("its log was corrupt"),
  COPIED("its data directory is a copy, and may be old"),
  ROLLED_BACK("its disk was rolled back");

  final String description;

  DataLossCause(String description) {
    this.description = description;
  }
}
