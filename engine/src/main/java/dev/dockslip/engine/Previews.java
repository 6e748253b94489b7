package dev.dockslip.engine;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.invocation.StackReserve;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Passes previews from handler threads to watching clients, and drops them where it must wait. */
final class Previews implements InvocationEnvironment.PreviewSink {
  private static final int MAX_QUEUED_BYTES = 4 << 20;
  private static final int MAX_WATCHES_PER_SESSION = 1024;

  /** An empty {@code key} stands for all keys. */
  private record Topic(String output, String key) {}

  private final EventLoop eventLoop;
  private final Map<Topic, Set<ClientSession>> sessionsByTopic = new HashMap<>();
  private final Map<ClientSession, Set<Topic>> topicsBySession = new HashMap<>();
  private final Map<String, Integer> watchCountByOutput = new ConcurrentHashMap<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  Previews(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  Response updateWatch(ClientSession session, Request.WatchPreviews request) {
    Topic topic = new Topic(request.output(), request.key());
    Set<Topic> topics = topicsBySession.computeIfAbsent(session, _ -> new HashSet<>());
    if (!request.enabled()) {
      if (topics.remove(topic)) {
        removeWatch(session, topic);
      }
    } else if (topics.size() >= MAX_WATCHES_PER_SESSION
        || request.key().length() > Limits.MAX_KEY_BYTES) {
      return new Response.Failure(
          ErrorCode.INVALID_REQUEST,
          "a connection may watch the previews of "
              + MAX_WATCHES_PER_SESSION
              + " keys of up to "
              + Limits.MAX_KEY_BYTES
              + " bytes");
    } else if (topics.add(topic)) {
      sessionsByTopic.computeIfAbsent(topic, _ -> new LinkedHashSet<>()).add(session);
      watchCountByOutput.merge(topic.output(), 1, Integer::sum);
    }
    return new Response.Done();
  }

  void removeSession(ClientSession session) {
    Set<Topic> topics = topicsBySession.remove(session);
    if (topics != null) {
      topics.forEach(topic -> removeWatch(session, topic));
    }
  }

  @Override
  public boolean isWatched(String output) {
    return watchCountByOutput.containsKey(output);
  }

  @Override
  public void publishPreview(Response.Preview preview) {
    if (queuedBytes.get() >= MAX_QUEUED_BYTES) {
      return;
    }
    StackReserve.checkAvailable();
    byte[] frame = FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, preview));
    queuedBytes.addAndGet(frame.length);
    eventLoop.execute(
        () -> {
          queuedBytes.addAndGet(-frame.length);
          Set<ClientSession> sessions =
              new LinkedHashSet<>(
                  sessionsByTopic.getOrDefault(new Topic(preview.output(), ""), Set.of()));
          sessions.addAll(
              sessionsByTopic.getOrDefault(new Topic(preview.output(), preview.key()), Set.of()));
          sessions.forEach(session -> session.offerFrame(frame));
        });
  }

  private void removeWatch(ClientSession session, Topic topic) {
    Set<ClientSession> sessions = requireNonNull(sessionsByTopic.get(topic));
    sessions.remove(session);
    if (sessions.isEmpty()) {
      sessionsByTopic.remove(topic);
    }
    watchCountByOutput.computeIfPresent(
        topic.output(), (_, count) -> count == 1 ? null : count - 1);
  }
}
