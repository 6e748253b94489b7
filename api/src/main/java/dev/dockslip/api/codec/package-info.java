/**
 * The default codecs. This package is public for the runtime's other modules only: applications use
 * the factories of {@link dev.dockslip.api.Codec}.
 */
@NullMarked
package dev.dockslip.api.codec;

import org.jspecify.annotations.NullMarked;
