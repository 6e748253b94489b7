# EFFECT-F5: `resolve-call` refused the real response of a REST operation

- **Found by** a model tester of calls and deployments. Two `Service.rest` shared a name, and the command accepted only the bound operation's type, which the handler could not decode.
- **Cause:** `CallResults.checkDecodable` knows only the binding's codec.
- **Fix:** a REST binding also accepts any JSON, or an empty body. Malformed JSON, as from wrong shell quoting, is still refused.
- **Rejected:** a second resolution while the handler cannot decode the result. The journal does not tell an operator's result from the service's, and the first committed result is final.
- **Cost:** well-formed JSON of the wrong shape is journaled, and needs a handler that reads it, or a skip.
- **Test:** `CallResolutionTest.restCallIsResolvedWithTheResponseOfItsOwnOperation`.
