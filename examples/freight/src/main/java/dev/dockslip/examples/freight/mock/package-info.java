/**
 * Mock text, payment and dock services that deduplicate by idempotency key and log every attempt.
 */
@NullMarked
package dev.dockslip.examples.freight.mock;

import org.jspecify.annotations.NullMarked;
