# LEADS-F15: commands exited with 0 after their output had failed

Found by the independent audit of open leads. With a full disk, `dead-letter list` wrote nothing and
succeeded.

**Cause.** `PrintStream` hides write errors, and `tail` took each for a closed pipe.

**Fix.** `main` checks the stream after any command, and exits with 1 unless standard output is a pipe.

**Test.** `OutputFailureTest`.

**Cost and limits.** None known.
