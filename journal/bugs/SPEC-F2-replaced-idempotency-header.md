# SPEC-F2: a handler's `Idempotency-Key` was silently replaced

**Symptom.** A model tester's handler passed a cart's id as `Idempotency-Key`. The service got the call id instead, and charged two checkouts of one cart.

**Cause.** `HttpRequestFactory` set the call id's header last, and nothing refused it. The endpoint's headers and the trace headers replaced a request's in the same way.

**Fix.** A new call that sets its endpoint's `CallIdHeader` throws in the handler, and the message says how to move the call id to another header. Every other header of a request, and the media type of its text body, now replace the endpoint's.

Sending the handler's value was rejected, because the service would then never see the call id, on which the retries' safety rests. The check is not in `RestRequest`, whose constructor also decodes journaled requests, and it is skipped for a request that the journal has. Skipping it throughout a replay was wrong, as a second model tester saw: a handler that had caught the exception then diverged.

**Test.** `RestCallTest.requestThatSetsTheCallIdHeaderIsNotSent` and `HttpRequestFactoryTest`.
