/**
 * How other languages, libraries and vendors spell what the codecs bind: annotations, default
 * values, names and scalars. This package is public for the codecs only.
 */
@NullMarked
package dev.dockslip.api.dialect;

import org.jspecify.annotations.NullMarked;
