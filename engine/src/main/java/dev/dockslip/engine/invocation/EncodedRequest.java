package dev.dockslip.engine.invocation;

import dev.dockslip.api.Codec;
import dev.dockslip.api.RestRequest;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.codec.JsonCodec;
import dev.dockslip.api.rest.ParameterText;
import dev.dockslip.api.rest.RestEnvelope;
import dev.dockslip.protocol.Limits;
import java.util.Arrays;

/** The request that a run passes to a call, and its bytes. */
record EncodedRequest<Q>(Codec<Q> codec, Q value, byte[] body) {
  /** An HTTP service reads the JSON itself, so its request need not decode to {@code value}. */
  static <Q> EncodedRequest<Q> encode(Codec<Q> codec, Q value, ServiceEndpoint endpoint) {
    byte[] body;
    if (endpoint instanceof ServiceEndpoint.Http && codec instanceof JsonCodec<Q> json) {
      body = json.encodeOneWay(value);
    } else {
      body = codec.encode(value);
    }
    byte[] journaledBody = codec instanceof RestEnvelope ? body : RestEnvelope.escapeBody(body);
    return new EncodedRequest<>(codec, value, Limits.checkPayload("request", journaledBody));
  }

  /**
   * Returns whether {@code journaledBody} holds the same request.
   *
   * @param isSameCode whether the running application version is known to have journaled it
   */
  boolean matchesBody(byte[] journaledBody, boolean isSameCode) {
    return Arrays.equals(body, journaledBody)
        || matchesRestRequest(journaledBody)
        || (codec instanceof JsonCodec<Q> json
            && (Arrays.equals(json.encodeOneWay(value), journaledBody)
                || json.matchesEarlierRequest(value, journaledBody, isSameCode)));
  }

  /** Returns whether {@code recordedBody} is this request in the form of an earlier release. */
  boolean matchesEarlierForm(byte[] recordedBody) {
    return matchesRestRequest(recordedBody)
        || (codec instanceof JsonCodec<Q> json
            && Arrays.equals(json.encodeFormat2Request(value), recordedBody));
  }

  /** Throws if the call id would replace one of the request's headers. */
  void checkHeaders(ServiceEndpoint endpoint) {
    if (value instanceof RestRequest request && endpoint instanceof ServiceEndpoint.Http http) {
      String name = http.callIdHeader().name();
      if (request.headers().stream().anyMatch(header -> header.getKey().equalsIgnoreCase(name))) {
        throw new IllegalArgumentException(
            "header '%s' carries the call id, so a request cannot set it; remove it, or give the endpoint a CallIdHeader with another name"
                .formatted(name));
      }
    }
  }

  private boolean matchesRestRequest(byte[] journaledBody) {
    if (!(value instanceof RestRequest request)) {
      return false;
    }
    RestRequest journaled = RestEnvelope.tryDecode(journaledBody);
    return journaled != null && ParameterText.matchesOtherForm(request, journaled);
  }
}
