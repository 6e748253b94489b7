package dev.dockslip.protocol.message;

/** What a {@link Frame} carries. */
public sealed interface Message
    permits Request,
        Response,
        ArchiveMessage,
        BundleMessage,
        PermitMessage,
        RecoveryMessage,
        SplitMessage {}
