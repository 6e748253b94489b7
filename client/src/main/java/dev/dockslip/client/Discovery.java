package dev.dockslip.client;

import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Network;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Obtains the cluster's metadata from whichever of the user's addresses answers first. */
final class Discovery implements NodeLink.Listener, ClientLoop.Activity {
  private final ClientLoop loop;
  private final ClientSettings settings;
  private final Consumer<Response.Metadata> onSuccess;
  private final Consumer<DockslipException> onFailure;
  private final List<NodeLink> links = new ArrayList<>();
  private final Set<NodeLink> deniedLinks = new HashSet<>();
  private final long deadlineNanos;

  Discovery(
      ClientLoop loop,
      ClientSettings settings,
      Consumer<Response.Metadata> onSuccess,
      Consumer<DockslipException> onFailure) {
    this.loop = loop;
    this.settings = settings;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
    deadlineNanos = loop.getNanoTime() + settings.requestTimeout().toNanos();
  }

  void start(Network network, List<String> addresses) {
    loop.addActivity(this);
    for (String address : addresses) {
      links.add(new NodeLink(loop, network, address, settings, this));
    }
    links.forEach(NodeLink::start);
  }

  @Override
  public void onMetadata(NodeLink link, Response.Metadata metadata, boolean handshake) {
    stop();
    onSuccess.accept(metadata);
  }

  /** One refusal is not final, because nodes learn a new token one by one. */
  @Override
  public void onAccessDenied(NodeLink link) {
    deniedLinks.add(link);
    if (deniedLinks.size() == links.size()) {
      failWithStates("no node accepts the token");
    }
  }

  @Override
  public void onTick(long nowNanos) {
    if (nowNanos - deadlineNanos >= 0) {
      failWithStates("no node answered within " + settings.requestTimeout().toMillis() + " ms");
    }
  }

  @Override
  public void onClientClose(DockslipException cause) {
    stop();
    onFailure.accept(cause);
  }

  private void failWithStates(String problem) {
    String states = links.stream().map(NodeLink::describeState).collect(Collectors.joining("; "));
    onClientClose(
        new DockslipException(
            deniedLinks.isEmpty()
                ? DockslipException.Reason.TIMEOUT
                : DockslipException.Reason.ACCESS_DENIED,
            problem + ": " + states));
  }

  private void stop() {
    loop.removeActivity(this);
    links.forEach(NodeLink::stop);
  }
}
