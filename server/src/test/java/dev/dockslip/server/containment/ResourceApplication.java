package dev.dockslip.server.containment;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/** Uses memory, threads and a shutdown hook, as each event tells it to. */
public final class ResourceApplication implements ApplicationProvider {
  static final KeyType<String> KEYS =
      new KeyType<>("key", Codec.of(Codec.utf8()::encode, ResourceApplication::decodeEvent));
  private static final Service<String, String> SERVICE =
      new Service<>("local", Codec.utf8(), Codec.utf8());

  static volatile Object garbage;
  private static volatile boolean isSpinning;

  @Override
  public Application createApplication(Map<String, String> properties) {
    return Application.builder()
        .addKeyType(
            KEYS,
            (context, event) -> {
              switch (event) {
                case "call" -> context.call("call", SERVICE, "");
                case "fail in pool" -> failInWorkStealingPool();
                case "start spinning" -> occupyCarrier();
                case "stop spinning" -> isSpinning = false;
                case "add hook" -> addShutdownHook(Integer.parseInt(context.key()));
                default -> {}
              }
            })
        .addService(SERVICE, (_, _) -> holdMemory(), ServicePolicy.DEFAULT)
        .build();
  }

  private static String decodeEvent(byte[] payload) {
    String event = Codec.utf8().decode(payload);
    if (event.equals("exit")) {
      try {
        System.exit(1);
      } catch (Error _) {
        return "incomplete";
      }
    }
    return event;
  }

  /** Holds 4 MB while it waits, as for a slow look-up. */
  private static String holdMemory() {
    byte[][] pages = new byte[40][100_000];
    LockSupport.parkNanos(Duration.ofMillis(400).toNanos());
    garbage = pages[0];
    return "";
  }

  /** Returns once the pool's thread has reported its uncaught error. */
  private static void failInWorkStealingPool() {
    CountDownLatch isReported = new CountDownLatch(1);
    Executors.newWorkStealingPool(1)
        .execute(
            () -> {
              Thread.currentThread()
                  .setUncaughtExceptionHandler(
                      (thread, failure) -> {
                        Thread.getDefaultUncaughtExceptionHandler()
                            .uncaughtException(thread, failure);
                        isReported.countDown();
                      });
              garbage = new byte[Integer.MAX_VALUE];
            });
    awaitLatch(isReported);
  }

  private static void occupyCarrier() {
    CountDownLatch isStarted = new CountDownLatch(1);
    isSpinning = true;
    Thread.startVirtualThread(
        () -> {
          isStarted.countDown();
          while (isSpinning) {
            Thread.onSpinWait();
          }
        });
    awaitLatch(isStarted);
  }

  private static void addShutdownHook(int clientPort) {
    Runnable hook =
        () -> {
          try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), clientPort)) {
            System.out.println("the hook ran while the node served");
          } catch (IOException _) {
            System.out.println("the hook ran after the node had stopped");
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook));
  }

  private static void awaitLatch(CountDownLatch latch) {
    try {
      latch.await();
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
