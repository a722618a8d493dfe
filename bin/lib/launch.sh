# shellcheck shell=bash
# Starts the JVM, in a checkout and in a release alike. The caller sets ROOT_DIRECTORY before it
# sources this file, and DISTRIBUTION, whose lib/ has the jars, before it calls an exec function.

REQUIRED_JAVA_VERSION=25

# Options that a caller adds before exec_java. FLETTE_JAVA_OPTS follows them, so it wins.
JAVA_OPTIONS=("@$ROOT_DIRECTORY/bin/lib/java.options" "-Dflette.launcher=$ROOT_DIRECTORY/bin/flette")

# Under LANG=C the JVM cannot represent non-ASCII file names. macOS always uses UTF-8.
if [[ $OSTYPE == linux* ]]; then
  export LC_ALL=C.UTF-8
fi

exit_with_error() {
  printf 'flette: %s\n' "$1" >&2
  exit 1
}

# Reads the release file, because running `java -version` would add a JVM start to every command.
has_required_java_version() {
  [[ -x $1/bin/java && -r $1/release && $(<"$1/release") =~ JAVA_VERSION=\"${REQUIRED_JAVA_VERSION}[.\"] ]]
}

export_java_home() {
  local candidate
  for candidate in "${JAVA_HOME:-}" /usr/lib/jvm/* /usr/lib64/jvm/* /opt/java/* /opt/*jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    ~/.sdkman/candidates/java/* ~/.jdks/*; do
    if has_required_java_version "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  candidate=$(readlink -f "$(command -v java)" || true)
  has_required_java_version "${candidate%/bin/java}" || exit_with_error \
    "no JDK $REQUIRED_JAVA_VERSION found. Install one (Debian, Ubuntu: apt install \
openjdk-$REQUIRED_JAVA_VERSION-jdk-headless; macOS: brew install openjdk@$REQUIRED_JAVA_VERSION; \
any system: https://adoptium.net) or set JAVA_HOME to it."
  export JAVA_HOME=${candidate%/bin/java}
}

# Runs the command $2... unless path $1 exists. Concurrent callers wait for the first one. The lock
# only saves duplicate work, so systems without flock go without it.
create_once() {
  local output=$1
  shift
  [[ -e $output ]] && return
  mkdir -p "${output%/*}"
  {
    if command -v flock >/dev/null; then flock 9; fi
    [[ -e $output ]] || "$@" 9>&-
  } 9>"${output%/*}/lock"
}

# Replaces the shell with a JVM on the class path of DISTRIBUTION. "$@" includes the main class.
exec_java() {
  local user_options jars=("$DISTRIBUTION"/lib/*.jar)
  read -r -a user_options <<<"${FLETTE_JAVA_OPTS:-}"
  local IFS=:
  exec "$JAVA_HOME/bin/java" "${JAVA_OPTIONS[@]}" ${user_options[@]+"${user_options[@]}"} \
    -cp "${jars[*]}" "$@"
}

# The JVM accepts a cache only if the jars have the modification times that it recorded. A fixed
# time keeps the cache valid in a copy of the tree.
reset_jar_times() {
  TZ=UTC0 touch -c -t 200001010000 "$DISTRIBUTION"/lib/*.jar 2>/dev/null || true
}

# Writes the JVM's ahead-of-time cache to $1. After a failure the file is empty, so that the
# training runs again only after a day. The default timeout is short, because a command waits for it.
train_aot_cache() {
  local output=$1.$$
  echo "flette: training the start-up cache" >&2
  if ! (FLETTE_JAVA_OPTS=-XX:+UseSerialGC exec_java "-XX:AOTCacheOutput=$output" \
    no.flette.cli.AotTraining "${FLETTE_TRAINING_TIMEOUT_SECONDS:-30}") </dev/null >"$1.log" 2>&1; then
    echo "flette: the training failed, so commands start more slowly; see $1.log" >&2
    : >"$output"
  fi
  mv "$output" "$1"
}

# Replaces the shell with the flette command. Trains the start-up cache on first use.
exec_flette() {
  JAVA_OPTIONS+=("@$ROOT_DIRECTORY/bin/lib/flette.options")
  export MALLOC_ARENA_MAX=${MALLOC_ARENA_MAX:-2}

  # The class path's loader would verify Bouncy Castle's signature and picocli's old class files at
  # every start, and keep the former out of the cache: journal/start-up.md.
  local jar
  for jar in "$DISTRIBUTION"/lib/{bcprov,picocli}-*.jar; do
    JAVA_OPTIONS+=("-Xbootclasspath/a:$jar")
  done

  if [[ $OSTYPE == linux-gnu* && $HOSTTYPE == x86_64 ]]; then
    local libraries=$DISTRIBUTION/lib/linux-x86_64
    JAVA_OPTIONS+=("-Djava.library.path=$libraries" "-Dorg.sqlite.lib.path=$libraries"
      "-DZstdNativePath=$libraries/libzstd-jni.so")
  fi

  reset_jar_times
  # JDK 25.0.3 accepts a cache after the jars have changed (JDK-8377932), so its name depends on them.
  # A third-party jar has its version in its name.
  local aot_cache jars=("$DISTRIBUTION"/lib/*.jar)
  aot_cache=$(cat "$JAVA_HOME/release" "$DISTRIBUTION"/lib/flette-*.jar <(echo "${jars[@]##*/}") | cksum)
  aot_cache=$DISTRIBUTION/${aot_cache// /-}.aot
  if [[ ${FLETTE_JAVA_OPTS:-} != *-XX:AOT* ]]; then
    [[ -s $aot_cache ]] || find "$aot_cache" -empty -mtime +0 -delete 2>/dev/null || true
    [[ ! -w $DISTRIBUTION ]] || create_once "$aot_cache" train_aot_cache "$aot_cache"
    [[ ! -s $aot_cache ]] || JAVA_OPTIONS+=("-XX:AOTCache=$aot_cache")
  fi

  local profile=light
  case "${1:-} ${2:-}" in
    "device run") profile=device ;;
    "grid verify" | "admin backup" | "admin recover" | "mount "*) profile='command' ;;
    "backup "*) profile=backup ;;
  esac
  JAVA_OPTIONS+=("@$ROOT_DIRECTORY/bin/lib/$profile.options")
  [[ "${1:-} ${2:-}" != "server run" ]] || JAVA_OPTIONS+=("@$ROOT_DIRECTORY/bin/lib/server.options")
  # The JVM rejects two collectors, so the user's choice must turn the default off.
  [[ ! ${FLETTE_JAVA_OPTS:-} =~ -XX:\+Use[A-Za-z0-9]+GC( |$) ]] || JAVA_OPTIONS+=(-XX:-UseSerialGC -XX:-UseG1GC)

  exec_java no.flette.cli.Main "$@"
}
