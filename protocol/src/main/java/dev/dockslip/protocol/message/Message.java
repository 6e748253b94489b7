package dev.dockslip.protocol.message;

/** What a {@link Frame} carries. */
public sealed interface Message
    permits Request, Response, BundleMessage, PermitMessage, RecoveryMessage, SplitMessage {}
