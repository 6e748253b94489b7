/**
 * One checker per promise. They were written from the API's Javadoc and the manual, and see only
 * what clients and services saw.
 */
@NullMarked
package dev.dockslip.verification.chaos.checker;

import org.jspecify.annotations.NullMarked;
