package dev.dockslip.verification.chaos.load.http;

import java.util.Map;
import java.util.TreeMap;

/** A request that is not yet addressed to a node. */
record HttpCall(String method, String path, Map<String, String> headers, String body) {
  static final String JSON = "application/json";

  static HttpCall createGet(String path) {
    return new HttpCall("GET", path, Map.of(), "");
  }

  static HttpCall createPost(String path, String contentType, String body) {
    return new HttpCall("POST", path, Map.of("Content-Type", contentType), body);
  }

  HttpCall withHeader(String name, String value) {
    Map<String, String> newHeaders = new TreeMap<>(headers);
    newHeaders.put(name, value);
    return new HttpCall(method, path, newHeaders, body);
  }
}
