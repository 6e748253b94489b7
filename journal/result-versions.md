# Which version handles a call's result

## Problem

A result can arrive after a deployment or rollback, when another version has written the key's state. The version that made the call knows the result, and the current one knows the state.
Any doubt about the state used to hand the result to the current version, which after a rollback had never heard of the call ([EFFECT-F1](bugs/EFFECT-F1-result-lost-after-rollback.md)).

## Options

None was measured, since only results across a deployment pay for the comparison.

| option | verdict |
| --- | --- |
| Compare trees instead of bytes | Needed, but a field that the stored value lacks still counted as a change |
| Never count an absent field | Wrong after a forward deployment that has removed a field: the old version would act on its default, and record the result where the new one ignores it |
| Pause whenever a result changes version | Pauses every key with an open text after a deployment by restarts |
| Pause if the other version leaves no effect | Pauses handlers that read the state and then ignore a text's result |
| Keep a version loaded while its results wait in inboxes | Needs a scan or an index of all inboxes, and does not cover `retire` |
| **Use the direction, and record whether the call's version overrides `onCallResult`** | Chosen |

The direction comes from the deployment's withdrawn versions. A deployment by restarts has none, and counts as forward.
Both sides of the override are found by reflection. Letting the default method throw instead would pause the keys of a decorator that delegates to it.

## A version that ignores a result

The first fix trusted every version that overrides `onCallResult` and declares the call's service. One that used the service for other calls still discarded holds ([DEPLOY2-F3](bugs/DEPLOY2-F2-F3-override-for-other-calls.md)).
The runtime cannot ask a handler which names it knows, so the options differ in what they take as evidence. They were compared by reasoning.

| evidence | verdict |
| --- | --- |
| The handler decodes the response | A handler can decode first, and then test the name |
| The name is a string constant of the jar | An event or a field can have the same name, and names can be computed |
| The version has made a call with that name | Absent after a restart, which is when the results of open calls arrive |
| The current version is the later one | A reverted build counts as later, and a deployment by restarts has no direction |
| None, but keep the result as a dead letter | The key continues, and its next event places a second hold |
| **The run leaves an effect, or abandons the call** | Chosen |

The first table rejected this rule because it pauses handlers that rightly ignore a result. That was too quick: the call's version is usually still loaded, and can decide.
So an ignored result returns to it, under the rule that no state is lost. If it ignores the result too, nothing pauses.
A key now pauses only if that version is not loaded, fails or cannot read the state. `abandonCall` already meant that a key may continue without a trace of a call, so a handler needs no new method to opt out.

A write of the same bytes is no effect. Only a leader's run is checked, because a replay would refuse every candidate whose sample has an ignored result.

## What remains

A version that leaves any effect for an unknown name, such as a count of all results, has handled the result as far as the runtime can tell.
A result that has returned to its version is a difference in a replay on the current one.

Two more kinds of evidence were considered for that remainder, and not built:

| evidence | verdict |
| --- | --- |
| A second run with a made-up name leaves other effects | A handler with one kind of call never reads the name, and the freight example handles texts in its `default` branch. Each of their keys with an open call would pause after a deployment by restarts |
| The name is a constant in the call's jar, and not in the current one | It needs the call's jar, whose absence is the remaining case |

A handler that counts every result, and one that records a hold by the same count, give the runtime the same run. `ResultVersionTest.resultOfARetiredVersionPausesIfTheCurrentOneOnlyCountsIt`
is expected to fail, and `versionConsumesAForeignResultWithAnEffectOrByAbandoningIt` requires the opposite of the same handler.
