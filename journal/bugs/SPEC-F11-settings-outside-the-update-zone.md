# SPEC-F11: a pod outside `updateZone` restarted with the new settings

**Found by** a model tester, from reading the chart and the Kubernetes documentation.

**Symptom.** During an upgrade, a pod of another zone that restarts gets its old image with the new `node.properties`. A new setting or jar path then stops it at each start.

**Cause.** A StatefulSet's `partition` holds only the pod template. The Secret changed at once.

**Fix.** For an existing StatefulSet outside `updateZone`, the chart reads the current Secret with `lookup`. It keeps those settings, and takes only the `security.*` lines, the keys and the certificates from the new files.

**Rejected by reasoning.** Helm deletes a Secret that is named by its checksum while old pods still need it, and kept ones would get no new tokens. Settings in the pod template would expose the application's secrets.

**Limits.** A tool that applies the output of plain `helm template` has no `lookup`, and keeps the bug. No real API server has run the fix.

**Test.** `check_settings_outside_update_zone` in `bin/test-chart`, against a mock API server. It needs `helm`, so CI does not run it. For the same reason, the open case has no expected failure.
