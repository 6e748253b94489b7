# SPELLING-F2: a misspelled boolean under its other name was ignored

- **Found by** a model's [audit of values](../audit-values.md). With `{"insured": "ture"}`, the field `isInsured` kept its default.
- **Cause:** `insured` counted as that field only if it held a boolean, because it may also name a person or an amount. Refusing every other value had made valid events undecodable.
- **Fix:** a string that starts like `true` or `false`, and differs by one wrong, missing, added or swapped letter, counts as that field too. The event is then undecodable, and the error quotes the value.
- **Cost and limits:** an unrelated property with such a word, as `"Tue"`, is refused too, unless `@JsonIgnoreProperties` names it. A value further from a boolean cannot be told from a name, and is ignored.
- **Test:** `HandwrittenClassTest.misspelledBooleanUnderTheNameWithoutThePrefixIsUndecodable`.
