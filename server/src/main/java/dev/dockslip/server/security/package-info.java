/** Certificates, tokens and the authorization of requests. */
@NullMarked
package dev.dockslip.server.security;

import org.jspecify.annotations.NullMarked;
