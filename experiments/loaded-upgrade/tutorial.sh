#!/usr/bin/env bash
# Creates the tutorial project of an old release, and runs its tutorial with a new one.
# Usage: tutorial.sh OLD_INSTALLATION NEW_INSTALLATION WORK_DIRECTORY BASE_PORT
set -euo pipefail
readonly OLD="$1" NEW="$2" WORK_DIRECTORY="$3"
mkdir -p "$WORK_DIRECTORY/installation/"{bin,docs}
cp "$OLD/docs/tutorial.md" "$WORK_DIRECTORY/installation/docs"
cat >"$WORK_DIRECTORY/installation/bin/dockslip" <<END
#!/usr/bin/env bash
[[ "\$1" == new ]] || exec "$NEW/bin/dockslip" "\$@"
"$OLD/bin/dockslip" "\$@" && rm -r "\$2/dockslip-repository" && cp -r "$NEW/repository" "\$2/dockslip-repository"
END
chmod +x "$WORK_DIRECTORY/installation/bin/dockslip"
BASE_PORT="$4" "$(dirname "$0")/../../bin/test-tutorial" "$WORK_DIRECTORY/installation"
