package dev.dockslip.server.security;

import java.nio.file.Path;

/**
 * The files and tokens of a secured node.
 *
 * @param caCertificateFile the authorities that may sign a node's certificate, in PEM
 * @param keyFile the private key of {@code certificateFile}, in unencrypted PEM
 */
public record SecuritySettings(
    Path caCertificateFile, Path certificateFile, Path keyFile, TokenTable tokens) {}
