package dev.dockslip.engine.invocation;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a successful run asks for, apart from the changes to its {@link KeyData}. */
public final class Effects {
  /** An encoded emit. */
  public record OutputValue(String output, byte[] payload) {}

  /** An encoded event for another key. */
  public record KeyMessage(String keyType, String key, byte[] payload) {}

  public final List<OutputValue> emits = new ArrayList<>(2);
  public final List<KeyMessage> messages = new ArrayList<>(0);
  public final List<CallRequest> asyncCalls = new ArrayList<>(0);
  public byte @Nullable [] reply;
  public boolean isKeyDeleted;
}
