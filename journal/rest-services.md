# REST services

An HTTP service was one `POST` of JSON to one URI. A payment API with ids in its paths and form bodies, a
text API and an OAuth service therefore each needed a `ServiceFunction`, which loses `Retry-After`, the trace
context, the connection pool and the knowledge that a request was never sent. The options were compared by
argument; only the chosen ones were built.

## Describing a request

| option | |
| --- | --- |
| A function on the endpoint, from the typed request to a path | Not journaled: a new jar could send another path under the same call id |
| A template per service, filled from a record's fields | One service per operation, so each has its own rate limit, circuit and token, although the provider counts them together. A fake would need the record back from a form, which is lossy |
| A `RestRequest` value that the handler builds | Chosen. It is an ordinary request with a codec, so intents, replay, dead letters and the test kit needed no new concept |

## Telling it from a plain body

| option | |
| --- | --- |
| A flag on the endpoint | After a rollback, the old jar would post the envelope as a body |
| A field in the stored call | Changes the call rows, the records, the client protocol and every view |
| A JSON envelope with a reserved first property | Chosen. Every tool already shows it |

The first version trusted the reserved property. `RestServiceTest` then forwarded a user's text that began with it to a
plain service, and the node sent a `DELETE` to another path. Such a body is now wrapped in an envelope of its own.
A request of data formats 1 to 3 is misread only if it is a complete, valid envelope, whose property name did not exist then.

## Status 404

It had always been retried, because on a fixed URI it means a wrong route. With ids in paths it can be an answer.
Refusing every 404 would turn a wrong base URI into refused holds, which are journaled and cannot be redriven
to success. So only `GET` and `DELETE` are refused by default, and a classifier now sees the request.
A refused `GET` is final even after a lost response, because no attempt of it has an effect. Otherwise a lookup that met a
failover would wait five minutes and pause its key.

## Access tokens

A header supplier cannot do this job: it would block the service's thread during a token request, and never learns
of a 401. The grant is one form `POST`, so it uses the services' own HTTP client. An OAuth library would have added
a second, blocking HTTP stack, and still left the cache to us.

- The token request has half of the attempt's timeout. With all of it, the engine's timeout would come first, and
  an at-most-once call that was never sent would end as unknown.
- A 401 is noticed from the status line, not from the verdict, which an undecodable body or a classifier can hide.
- Only the rejected token is dropped, so the late 401s of concurrent attempts cause no further requests.
- A service that rejects every token would cause one token request per attempt. A node therefore makes one per second at most.

## Secrets in responses

Keeping credentials on the endpoint was not enough. Stripe returns a `client_secret` with every payment intent, also inside a
402's error, and responses are journaled as bytes.

| option | |
| --- | --- |
| Journal only the fields of the response class | A later jar that reads another field would replay a null; refusals have no class |
| A function that rewrites the body | Application code on the network thread, for one use |
| Named properties become `null`, and all other bytes stay | Chosen. `RestServiceTest` searches every file of the node for the secrets |

## What was checked

No real provider was called. `MockProviders` follows Stripe's page on idempotent requests: the first response is stored and replayed,
and other parameters under the same key are an error. Its token request has the form fields of Twilio's `POST /v2/token`.
A plain call pays three comparisons of its first nine bytes.
