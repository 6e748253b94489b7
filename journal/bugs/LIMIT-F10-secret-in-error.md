# LIMIT-F10: a configuration error printed the S3 secret

**Symptom.** A model tester quoted `archive.s3.secret-access-key`, and each start printed it.

**Cause.** `SettingsReader` put the value into every error.

**Fix.** It omits the value of a secret, password or token, and the user information of a URI.

**Test.** `ArchiveSettingsTest.refusedSecretIsNotPrinted`.
