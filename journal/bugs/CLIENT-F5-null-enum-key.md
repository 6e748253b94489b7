# CLIENT-F5: a null enum key committed state that has no JSON

**Found by** the independent client audit. The state was shown as Base64, and a changed class could not read
it.

**Cause.** The proof for enum keys covered null.

**Fix.** It excludes null, so the write fails as for a null string key.

**Test.** `SilentChangeTest.nullEnumKeyIsRefused`.
