# CONN2-F5: a `DockslipError` broke Python's process pools

**Symptom.** A model tester's worker raised the error for a dead letter. `ProcessPoolExecutor` ended all its tasks, and `multiprocessing.Pool` hung.

**Cause.** Unpickling called the constructor with the message alone.

**Fix.** `__reduce__` passes the problem and the outcome.

**Test.** `test_error_survives_pickling`.
