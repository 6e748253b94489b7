# The encoding of arguments

With `LC_ALL=C`, which cron, systemd and most containers have, `key state shipment München` read the
key `M\uFFFD\uFFFDnchen` and exited with 0. JDK 25 reads files as UTF-8, but on Linux it decodes
arguments, variables and file names with the locale's encoding, before `main` runs.

| option | verdict |
| --- | --- |
| Read the bytes from `/proc/self/cmdline` | Repairs keys, but `Path.of` still refuses `Zürich.ndjson` |
| Replace only the values `C` and `POSIX` | Misses a locale that is named but not installed, as after `ssh` into a small image. One such category, even `LC_TIME`, makes the JVM use ASCII |
| Follow a Latin-1 locale | Every byte is valid there, so a UTF-8 script would silently address `MÃ¼nchen` |
| Always set `LC_ALL=C.UTF-8` | Would change `Locale.getDefault()` for the handlers of correctly configured nodes |
| Set it unless `locale charmap` prints exactly `UTF-8` | Chosen |

The command line also refuses U+FFFD, the trace of replaced bytes. That covers Latin-1 input, a
system without `C.UTF-8`, and a JVM that is started without the script. It costs the use of the
command line for a key that really contains that character.
