package dev.dockslip.benchmarks;

import dev.dockslip.examples.freight.SnakeCaseJson;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import java.io.File;
import java.io.IOException;
import java.util.Arrays;

/** The resident memory and the disk space of all nodes of a local cluster together. */
@SnakeCaseJson
record ServerFootprint(long serverRssMib, long serverDiskMib) {
  static ServerFootprint measure(LocalCluster cluster) throws IOException, InterruptedException {
    long rssKib = 0;
    long diskBytes = 0;
    for (LocalNode node : cluster.getNodes()) {
      node.checkAlive();
      rssKib +=
          Long.parseLong(Tools.runTool("ps", "-o", "rss=", "-p", Long.toString(node.getPid())));
      diskBytes += sumFileSizes(node.getDataDirectory().toFile());
    }
    return new ServerFootprint(rssKib >> 10, diskBytes >> 20);
  }

  /** Counts a file that the node deletes meanwhile as empty. */
  private static long sumFileSizes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(ServerFootprint::sumFileSizes).sum();
  }
}
