# REST services

The code that this entry describes is not on main.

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
A request of data format 1 is misread only if it is a complete, valid envelope, whose property name did not exist then.

## Status 404

It had always been retried, because on a fixed URI it means a wrong route. With ids in paths it can be an answer.
Refusing every 404 would turn a wrong base URI into refused holds, which are journaled and cannot be redriven
to success. So only `GET` and `DELETE` are refused by default, and a classifier now sees the request.

## Access tokens

A header supplier cannot do this job: it would block the service's thread during a token request, and never learns
of a 401. The grant is one form `POST`, so it uses the services' own HTTP client. An OAuth library would have added
a second, blocking HTTP stack, and still left the cache to us.

- The token request has half of the attempt's timeout. With all of it, the engine's timeout would come first, and
  an at-most-once call that was never sent would end as unknown.
- A 401 is noticed from the status line, not from the verdict, which an undecodable body or a classifier can hide.
- Only the rejected token is dropped, so the late 401s of concurrent attempts cause no further requests.
