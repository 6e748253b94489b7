package dev.dockslip.storage.state;

/** A key and its value. */
record Row(byte[] key, byte[] value) {}
