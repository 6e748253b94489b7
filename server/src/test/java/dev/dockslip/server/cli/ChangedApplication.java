package dev.dockslip.server.cli;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.Context;
import dev.dockslip.api.FailurePolicy;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A build of {@link ScriptedApplication} that omits or repeats the steps of one action. */
public final class ChangedApplication implements ApplicationProvider {
  @Override
  public Application createApplication(Map<String, String> properties) {
    ScriptedApplication original = new ScriptedApplication();
    KeyedHandler<Step[]> handler =
        new KeyedHandler<>() {
          @Override
          public void onEvent(Context context, Step[] steps) {
            List<Step> changed = new ArrayList<>();
            for (Step step : steps) {
              changed.addAll(
                  Collections.nCopies(
                      Integer.parseInt(properties.getOrDefault(step.action().name(), "1")), step));
            }
            original.onEvent(context, changed.toArray(Step[]::new));
          }

          @Override
          public void onTimer(Context context, FiredTimer timer) {
            original.onTimer(context, timer);
          }

          @Override
          public void onCallResult(Context context, CallResult result) {
            original.onCallResult(context, result);
          }
        };
    Application application = original.createApplication(properties);
    Map<String, Application.KeyTypeBinding<?>> keyTypes = new HashMap<>(application.keyTypes());
    keyTypes.put(
        ScriptedApplication.SCRIPTS.name(),
        new Application.KeyTypeBinding<>(
            ScriptedApplication.SCRIPTS, handler, FailurePolicy.DEFAULT));
    return new Application(keyTypes, application.outputs(), application.services());
  }
}
