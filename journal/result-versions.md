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

## What remains

A version that overrides `onCallResult` and declares the call's service is trusted to handle its result ([DEPLOY2-F2, F3](bugs/DEPLOY2-F2-F3-override-for-other-calls.md)).
