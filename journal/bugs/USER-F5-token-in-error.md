# USER-F5: a token with a line end was printed in an error

**Symptom.** A model tester passed Python a token as read from its file. The first request raised `ValueError` with the whole token.

**Cause.** Only `http.client` checked the header, and it quotes the value.

**Fix.** Both packages remove a byte order mark and surrounding white space, and refuse any other invalid token at once, without its value.

**Test.** `test_token_from_a_file_is_trimmed_and_an_invalid_one_is_not_printed`.
