package dev.dockslip.engine.invocation;

import dev.dockslip.api.Codec;
import dev.dockslip.api.codec.JsonCodec;
import java.util.Arrays;

/**
 * The effects of the record that a replay repeats. If data format 2 wrote the same value in another
 * form, the replay takes the recorded bytes, so that it reports no difference.
 */
record RecordedEffects(Effects effects) {
  /** Those of a run that is no replay. */
  static final RecordedEffects NONE = new RecordedEffects(new Effects());

  <T> byte[] selectEmit(int index, Codec<T> codec, T value, byte[] payload) {
    if (index >= effects.emits.size()) {
      return payload;
    }
    byte[] recorded = effects.emits.get(index).payload();
    return !Arrays.equals(recorded, payload)
            && codec instanceof JsonCodec<T> json
            && json.matchesFormat2(value, recorded)
        ? recorded
        : payload;
  }

  <T> byte[] selectReply(T value, byte[] payload) {
    byte[] recorded = effects.reply;
    return recorded != null
            && !Arrays.equals(recorded, payload)
            && JsonCodec.matchesFormat2Reply(value, payload, recorded)
        ? recorded
        : payload;
  }

  byte[] selectAsyncRequest(int index, EncodedRequest<?> request) {
    if (index >= effects.asyncCalls.size()) {
      return request.body();
    }
    byte[] recorded = effects.asyncCalls.get(index).body();
    return request.matchesEarlierForm(recorded) ? recorded : request.body();
  }
}
