# SPEC-F7, F8 and F13: roles, versioned buckets and digits

- **Found by** a model tester of assumptions about libraries. All three were found by reading.
- **Cause:** the credential chain skips web identities without the module `sts`. A versioned bucket keeps what `backup expire` deletes, including erased data. The `Range` header had the locale's digits.
- **Fix:** `sts` is a dependency, and the header is ASCII. With `erasure.deadline`, `backup verify` names each overdue item of a ledger that has a noncurrent version, and the manual has the lifecycle rule. Deleting the versions in `backup expire` was rejected: it would defeat the protection for which users turn versioning on, and not reach a replica.
- **Cost and limits:** that verification needs `s3:ListBucketVersions`. No role was assumed against a real provider.
- **Test:** `S3ResponseTest`, and `S3ObjectStoreTest` with a versioned SeaweedFS bucket.
