package dev.dockslip.client.netty;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects to whichever address of a host name accepts first. Each connection resolves the name
 * again, and tries the addresses that have failed last. All methods run on one event loop.
 */
public final class HostConnector {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostConnector.class);

  /** The time after which the next address is tried in parallel. */
  private static final int ATTEMPT_DELAY_MILLIS = 250;

  /**
   * Has one thread per running look-up, so that a slow name delays no other. The JDK shares the
   * look-ups of one name, and the callers' backoff limits how many wait.
   */
  private static final Executor RESOLVER =
      Executors.newCachedThreadPool(
          new DefaultThreadFactory("dockslip-resolver", /* daemon= */ true));

  private final String host;
  private final int port;

  /** Ordered from the least to the most recent failure. */
  private final List<SocketAddress> failedAddresses = new ArrayList<>();

  public HostConnector(String host, int port) {
    this.host = host;
    this.port = port;
  }

  /**
   * Returns a connected channel, whose pipeline the caller fills in a listener of the result.
   * Cancelling the result closes all attempts.
   *
   * @param bootstrap has a group of one event loop, the channel type and the options, but no
   *     handler
   */
  public Future<Channel> connect(Bootstrap bootstrap) {
    ConnectOperation operation = new ConnectOperation(bootstrap);
    RESOLVER.execute(operation::resolveHost);
    return operation.result;
  }

  /**
   * Makes {@code address} the last choice, for instance because it accepts but does not respond.
   */
  public void reportFailure(SocketAddress address) {
    failedAddresses.remove(address);
    failedAddresses.add(address);
  }

  private List<InetSocketAddress> sortAddresses(InetAddress[] resolved) {
    List<InetSocketAddress> addresses =
        Arrays.stream(resolved)
            .map(address -> new InetSocketAddress(address, port))
            .sorted(Comparator.comparingInt(failedAddresses::indexOf))
            .toList();
    failedAddresses.retainAll(addresses);
    return addresses;
  }

  private final class ConnectOperation {
    private final Bootstrap bootstrap;
    private final EventLoop eventLoop;
    private final Promise<Channel> result;
    private final List<Channel> channels = new ArrayList<>();
    private List<InetSocketAddress> addresses = List.of();
    private int failureCount;

    ConnectOperation(Bootstrap template) {
      bootstrap = template.clone().handler(new EmptyPipeline());
      eventLoop = template.config().group().next();
      result = eventLoop.newPromise();
      var unused = result.addListener(done -> closeUnusedChannels());
    }

    /**
     * Netty would resolve the host on the event loop, where a slow name server stalls everything.
     */
    void resolveHost() {
      Runnable continuation;
      try {
        InetAddress[] resolved = InetAddress.getAllByName(host);
        continuation =
            () -> {
              addresses = sortAddresses(resolved);
              startAttempt(0);
            };
      } catch (UnknownHostException exception) {
        continuation = () -> result.tryFailure(exception);
      }
      runAsTask(continuation);
    }

    /**
     * While the loop dispatches I/O events, a new socket could reuse the descriptor of one that was
     * just closed, and would receive that one's remaining events. A task runs outside of that.
     */
    private void runAsTask(Runnable task) {
      try {
        eventLoop.execute(task);
      } catch (RejectedExecutionException exception) {
        LOGGER.trace("Not connecting to {} because the event loop is closed", host, exception);
      }
    }

    /**
     * Connects to the address at {@code index}, unless that attempt has started or is not needed.
     */
    private void startAttempt(int index) {
      if (result.isDone() || index < channels.size() || index == addresses.size()) {
        return;
      }
      ChannelFuture attempt = bootstrap.connect(addresses.get(index));
      channels.add(attempt.channel());
      Future<?> timeout =
          eventLoop.schedule(() -> skipAddress(index), ATTEMPT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
      var unused =
          attempt.addListener(
              done -> {
                timeout.cancel(false);
                if (attempt.isSuccess()) {
                  failedAddresses.remove(addresses.get(index));
                  result.trySuccess(attempt.channel());
                } else if (++failureCount == addresses.size()) {
                  result.tryFailure(attempt.cause());
                } else {
                  runAsTask(() -> skipAddress(index));
                }
              });
    }

    private void skipAddress(int index) {
      reportFailure(addresses.get(index));
      startAttempt(index + 1);
    }

    private void closeUnusedChannels() {
      for (Channel channel : channels) {
        if (channel.isRegistered() && !channel.equals(result.getNow())) {
          var unused = channel.close();
        }
      }
    }
  }

  private static final class EmptyPipeline extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel channel) {}
  }
}
