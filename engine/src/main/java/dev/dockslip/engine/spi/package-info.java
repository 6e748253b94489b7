/** What a node needs from its host: threads for partitions, and a way to reach services. */
@NullMarked
package dev.dockslip.engine.spi;

import org.jspecify.annotations.NullMarked;
