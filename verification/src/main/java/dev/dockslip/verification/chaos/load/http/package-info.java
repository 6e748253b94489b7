/** Clients that use the HTTP API as docs/http.md describes it, and record what they observe. */
@NullMarked
package dev.dockslip.verification.chaos.load.http;

import org.jspecify.annotations.NullMarked;
