# Functions that the scripts in this directory share. Works with bash 3.2, which macOS ships.

readonly REQUIRED_JDK_VERSION=25
ROOT_DIRECTORY="$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)"
readonly ROOT_DIRECTORY
# The scripts run from a source tree, which they build, or from an unpacked distribution archive.
if [[ -f "$ROOT_DIRECTORY/pom.xml" ]]; then
  readonly IS_SOURCE_TREE=true
  readonly LAUNCHER_DIRECTORY="$ROOT_DIRECTORY/target/launcher"
  readonly REPOSITORY_DIRECTORY="$ROOT_DIRECTORY/target/repository"
  readonly JVM_OPTIONS_DIRECTORY="$ROOT_DIRECTORY/server/src/main/resources/dev/dockslip/server"
else
  readonly IS_SOURCE_TREE=false
  readonly LAUNCHER_DIRECTORY="$ROOT_DIRECTORY/lib"
  readonly REPOSITORY_DIRECTORY="$ROOT_DIRECTORY/repository"
  readonly JVM_OPTIONS_DIRECTORY="$ROOT_DIRECTORY/conf"
fi

# Arguments, file names and variables are UTF-8 in every locale. On Linux, the JVM takes their
# encoding from the locale alone, and uses ASCII if any category names a locale that is not
# installed. locale(1) reports that on standard error.
if [[ "$(uname -s)" == Linux && "$(locale charmap 2>&1)" != UTF-8 ]]; then
  export LC_ALL=C.UTF-8
fi

exit_with_error() {
  printf 'error: %s\n' "$*" >&2
  exit 1
}

# Prints the home directory of the first JDK that has the required version. Fails if there is none.
find_jdk() {
  local candidate home_on_path=""
  if command -v javac >/dev/null; then
    home_on_path="$(dirname "$(dirname "$(readlink -f "$(command -v javac)")")")"
  fi
  for candidate in "${JAVA_HOME:-}" "$home_on_path" \
    /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    "${HOME:-}"/Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    /usr/local/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ -x "$candidate/bin/javac" ]] &&
      grep -qs "^JAVA_VERSION=\"$REQUIRED_JDK_VERSION[.\"]" "$candidate/release"; then
      printf '%s\n' "$candidate"
      return 0
    fi
  done
  return 1
}

export_java_home() {
  JAVA_HOME="$(find_jdk)" || exit_with_error \
    "Dockslip needs JDK $REQUIRED_JDK_VERSION, and none was found in JAVA_HOME, PATH or the usual directories.
Install one and set JAVA_HOME to it: https://adoptium.net/temurin/releases/?version=$REQUIRED_JDK_VERSION
With Homebrew: brew install openjdk@$REQUIRED_JDK_VERSION"
  export JAVA_HOME
}

run_maven() {
  command -v mvn >/dev/null || exit_with_error \
    "Building Dockslip needs Maven 3.8 or newer (apt-get install maven, or brew install maven)."
  (cd "$ROOT_DIRECTORY" && mvn --batch-mode --no-transfer-progress "$@")
}

# Prints a checksum of the build's inputs. It covers contents, not modification times, so a copy
# of a built tree is still up to date.
compute_source_checksum() {
  (
    cd "$ROOT_DIRECTORY"
    find . \( -name target -o -name '.?*' -o -path ./experiments -o -path ./benchmarks/peers \
      -o -path ./data \) -prune -o \
      -type f \( -name pom.xml -o -path '*/src/main/*' -o -path ./bin/common.sh \) \
      -exec cksum {} + | LC_ALL=C sort | cksum
  )
}

# Waits until no other script builds this tree, and holds the lock until the calling shell exits.
# The lock is a symbolic link to its owner's process id, because macOS has no flock(1).
acquire_build_lock() {
  local lock_file="$ROOT_DIRECTORY/target/build.lock" owner_pid
  mkdir -p "$ROOT_DIRECTORY/target"
  [[ -w "$ROOT_DIRECTORY/target" ]] || exit_with_error "$ROOT_DIRECTORY/target is not writable."
  if [[ -L "$lock_file" ]]; then
    echo "Waiting for another build or test run of this tree..." >&2
  fi
  until ln -s "$$" "$lock_file" 2>/dev/null; do
    if owner_pid="$(readlink "$lock_file")" && ! kill -0 "$owner_pid" 2>/dev/null; then
      rm -f "$lock_file"
    fi
    sleep 0.2
  done
  trap 'rm -f "$ROOT_DIRECTORY/target/build.lock"' EXIT
}

is_module_current() {
  [[ -f "$ROOT_DIRECTORY/examples/freight/target/dockslip-freight.jar" &&
    "$(cat "$LAUNCHER_DIRECTORY/$1/checksum" 2>/dev/null)" == "$2" ]]
}

# Usage: unpack_native_libraries DIRECTORY
# Copies the Linux libraries of DIRECTORY's jars to DIRECTORY/native/ARCHITECTURE. Otherwise a JVM
# unpacks them into the data or temporary directory, and cannot load them if that is mounted noexec.
unpack_native_libraries() (
  local jar
  mkdir -p "$1"/native/{x86_64,aarch64,unpacked}
  cd "$1/native/unpacked"
  shopt -s nullglob
  for jar in "$1"/{rocksdbjni,lz4-java,zstd-jni,snappy-java,netty-*-linux}-*.jar; do
    "$JAVA_HOME/bin/jar" --extract --file "$jar"
  done
  find . -name '*.so' \( -ipath '*/linux/amd64/*' -o -ipath '*/linux/x86_64/*' \
    -o -name '*_x86_64.so' -o -name '*-linux64.so' \) -exec cp {} ../x86_64 \;
  find . -name '*.so' \( -ipath '*/linux/aarch64/*' \
    -o -name '*_aarch_64.so' -o -name '*-linux-aarch64.so' \) -exec cp {} ../aarch64 \;
  cd ..
  rm -r unpacked
)

# Builds a module and the freight example, and collects the module's run-time class path in
# target/launcher/MODULE, so that running it needs neither Maven nor its repository.
build_module() (
  local module="$1" checksum output_directory="$LAUNCHER_DIRECTORY/$1"
  checksum="$(compute_source_checksum)"
  is_module_current "$module" "$checksum" && return
  acquire_build_lock
  is_module_current "$module" "$checksum" && return

  echo "Building $module..." >&2
  # Running processes keep reading deleted jars; overwriting them would corrupt what they read.
  rm -rf "$output_directory" "$ROOT_DIRECTORY/examples/freight/target/dockslip-freight.jar"
  run_maven --quiet --projects "$module,examples/freight" --also-make \
    -Dmaven.test.skip=true package \
    dependency:copy-dependencies -DincludeScope=runtime -DoutputDirectory="$output_directory" >&2
  cp "$ROOT_DIRECTORY/$module/target/dockslip-$module.jar" "$output_directory"
  unpack_native_libraries "$output_directory"
  printf '%s\n' "$checksum" >"$output_directory/checksum"
)

# Usage: deploy_artifacts DIRECTORY [MAVEN_ARGUMENT...]
# Replaces DIRECTORY with a Maven repository of the libraries, with their sources and Javadoc.
deploy_artifacts() {
  rm -rf "$1"
  run_maven --quiet --activate-profiles publish --projects server,testkit --also-make \
    -Dmaven.test.skip=true -Dmaven.install.skip=true \
    -DaltDeploymentRepository="dockslip::file://$1" "${@:2}" deploy >&2
}

# Builds the Maven repository that `dockslip new` copies into a project.
build_repository() (
  local checksum checksum_file="$REPOSITORY_DIRECTORY.checksum"
  export_java_home
  acquire_build_lock
  checksum="$(compute_source_checksum)"
  [[ "$(cat "$checksum_file" 2>/dev/null)" == "$checksum" ]] && return

  echo "Building the Maven artifacts..." >&2
  rm -f "$checksum_file"
  deploy_artifacts "$REPOSITORY_DIRECTORY" -Dmaven.javadoc.skip=true
  printf '%s\n' "$checksum" >"$checksum_file"
)

# Usage: create_maven_repository DIRECTORY
# Shares the user's downloads, but keeps the Dockslip artifacts under test out of their repository.
create_maven_repository() {
  mkdir -p "$1"
  local group
  for group in "$HOME"/.m2/repository/*; do
    if [[ -d "$group" && "${group##*/}" != dev ]]; then
      ln -s "$group" "$1"
    fi
  done
}

# Usage: select_aot_cache_option ARGUMENT...
# Prints the option with which a node uses its AOT cache, or creates it. Prints nothing if the user
# has set an option that the JVM refuses to combine with a cache, or an argument file that may.
select_aot_cache_option() {
  grep -qE '^[^#]*(-Xshare|-XX:[+-]?(AOT|Shared|[A-Za-z]*Archive|DumpLoaded)| @)' \
    "$JVM_OPTIONS_DIRECTORY"/*.options - \
    <<<" ${DOCKSLIP_JAVA_OPTIONS:-} ${JAVA_TOOL_OPTIONS:-} ${JDK_JAVA_OPTIONS:-}" && return
  env -u JAVA_TOOL_OPTIONS -u JDK_JAVA_OPTIONS "$JAVA_HOME/bin/java" -Xmx64m -XX:+UseSerialGC \
    -XX:TieredStopAtLevel=1 -XX:-UsePerfData -Xlog:disable -Dstdout.encoding=UTF-8 \
    -cp "$LAUNCHER_DIRECTORY/server/*" dev.dockslip.server.startup.AotCacheSelector "$@" \
    2>/dev/null || true
}

# Usage: run_main_class MODULE CLASS [ARGUMENT...]
run_main_class() {
  local module="$1" main_class="$2" aot_cache_option
  local jvm_options=("@$JVM_OPTIONS_DIRECTORY/jvm.options")
  shift 2
  if [[ "$(uname -s)" == Linux ]]; then
    DOCKSLIP_NATIVE_DIRECTORY="$LAUNCHER_DIRECTORY/$module/native/$(uname -m)"
    export DOCKSLIP_NATIVE_DIRECTORY
    # Unlike -Djava.library.path, this keeps the default directories, and reaches child JVMs.
    export LD_LIBRARY_PATH="$DOCKSLIP_NATIVE_DIRECTORY${LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH}"
    jvm_options+=("@$JVM_OPTIONS_DIRECTORY/jvm-linux.options")
    jvm_options+=("-Dorg.xerial.snappy.lib.path=$DOCKSLIP_NATIVE_DIRECTORY")
  fi
  export_java_home
  if "$IS_SOURCE_TREE"; then
    build_module "$module"
  elif [[ ! -d "$LAUNCHER_DIRECTORY/$module" ]]; then
    exit_with_error "This command needs the module $module, which only the source tree has."
  fi
  if [[ -n "${EXTRA_JVM_OPTIONS_FILE:-}" ]]; then
    jvm_options+=("@$EXTRA_JVM_OPTIONS_FILE")
  fi
  if [[ "$module ${1:-}" == "server server" ]]; then
    aot_cache_option="$(select_aot_cache_option "$@")"
    jvm_options+=(${aot_cache_option:+"$aot_cache_option"})
  fi
  # shellcheck disable=SC2086 # DOCKSLIP_JAVA_OPTIONS is a list of words.
  exec "$JAVA_HOME/bin/java" "${jvm_options[@]}" ${DOCKSLIP_JAVA_OPTIONS:-} \
    -Ddockslip.home="$ROOT_DIRECTORY" -Ddockslip.repository="$REPOSITORY_DIRECTORY" \
    -cp "$LAUNCHER_DIRECTORY/$module/*" "$main_class" "$@"
}
