package dev.dockslip.engine.deployment;

import dev.dockslip.api.Application;
import dev.dockslip.protocol.message.BundleMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@link Deployments} needs from its node. Called on the event loop. */
public interface DeploymentHost {
  /** Returns the other members that may be running. */
  List<Integer> listPeerIds();

  void sendMessage(int nodeId, BundleMessage message);

  /** Makes the node's leaders run {@code application}, or stop while it is null. */
  void setApplication(@Nullable Application application);

  /** Returns whether no leader runs an earlier argument of {@link #setApplication}. */
  boolean haveLeadersSwitched();
}
