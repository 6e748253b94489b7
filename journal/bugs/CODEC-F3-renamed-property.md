# CODEC-F3: renaming a property by annotation reset it

**Found by** the independent codec audit.
`long balance` got `@JsonProperty("cents")`, a getter kept the old name, and 700 was committed as 0.

**Cause.** `DerivedProperties` exempted every name that a Java field has, to allow ignored and transient fields.

**Fix.** A field whose property has another name exempts nothing.

**Test.** `MovedFieldTest.propertyThatIsRenamedByAnnotationNeedsAnAlias`.

**Cost.** Such a class is checked like any other with a getter.
