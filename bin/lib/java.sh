# shellcheck shell=bash
# Shared by the scripts in bin/: finds the JDK, builds a module and starts its main class.
#
#   source "$(dirname "$(readlink -f "$0")")/lib/java.sh"
#   exec_main_class flette-bench no.flette.bench.Main "$@"

ROOT_DIRECTORY=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd -P)
DISTRIBUTIONS_DIRECTORY=$ROOT_DIRECTORY/target/dist
REQUIRED_JAVA_VERSION=25

# Options that a caller adds before exec_main_class. FLETTE_JAVA_OPTS follows them, so it wins.
JAVA_OPTIONS=(
  --enable-native-access=ALL-UNNAMED
  --sun-misc-unsafe-memory-access=allow
  -XX:+UseCompactObjectHeaders
  "-Dflette.launcher=$ROOT_DIRECTORY/bin/flette"
)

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

require_maven() {
  command -v mvn >/dev/null || exit_with_error \
    "the build needs Maven 3.8 or later (Debian, Ubuntu: apt install maven; macOS: brew install maven)."
}

# Prints a checksum of the sources of module $1. It covers content and no timestamps, so a copy of
# a built tree needs no rebuild.
compute_source_checksum() (
  cd "$ROOT_DIRECTORY" || exit
  local inputs=(pom.xml) module
  for module in flette-*; do
    case $1:$module in
      flette-cli:flette-testkit | flette-cli:flette-bench | flette-testkit:flette-bench) ;;
      *) inputs+=("$module/pom.xml" "$module"/src/mai[n]) ;;
    esac
  done
  # A module without sources leaves its pattern unexpanded, which find reports and skips.
  { find "${inputs[@]}" -type f -exec cksum {} + 2>/dev/null || true; } | sort | cksum | tr ' ' -
)

# Repacks jar $1 without its signature. The JVM would verify it at every start, and it caches no
# classes of a signed jar. Only JCA providers need a signature, and Flette installs none.
remove_jar_signature() (
  mkdir unsigned && cd unsigned || exit
  "$JAVA_HOME/bin/jar" --extract --file "$1"
  sed '/^[[:space:]]*$/q' META-INF/MANIFEST.MF >../manifest
  rm "$1" META-INF/MANIFEST.MF META-INF/*.SF META-INF/*.[DR]SA
  "$JAVA_HOME/bin/jar" --create --no-compress --file "$1" --manifest ../manifest .
)

# Builds module $1 into directory $2. The build runs in a private copy of the sources and is
# published by one rename, so it affects neither running processes nor the modules' target/.
build_distribution() (
  local module=$1 distribution=$2 workspace
  require_maven
  echo "flette: building $module" >&2
  workspace=$(mktemp -d "$DISTRIBUTIONS_DIRECTORY/build.XXXXXX")
  trap 'rm -rf "$workspace"' EXIT
  cd "$ROOT_DIRECTORY" || exit
  tar -cf - --exclude='flette-*/target' pom.xml .mvn flette-* | tar -xf - -C "$workspace"
  cd "$workspace" || exit
  if ! mvn -B -q -Dquick -Dmaven.test.skip -pl "$module" -am package \
    dependency:copy-dependencies -DincludeScope=runtime </dev/null >build.log 2>&1; then
    cat build.log >&2
    exit_with_error "the build of $module failed."
  fi
  remove_jar_signature "$workspace/$module"/target/dependency/bcprov-*.jar
  mkdir "${distribution##*/}"
  mv "$module/target/dependency" "${distribution##*/}/lib"
  mv "$module/target/$module"-*.jar "${distribution##*/}/lib"
  [[ -d $distribution ]] || mv "${distribution##*/}" "$DISTRIBUTIONS_DIRECTORY"
)

# Deletes builds of module $1 that are older than 10 minutes and on no process's command line.
delete_unused_distributions() {
  local command_lines directory
  command_lines=$(ps -A -ww -o args=) || return 0
  while IFS= read -r directory; do
    [[ $command_lines == *"$directory"* ]] || rm -rf "$directory"
  done < <(find "$DISTRIBUTIONS_DIRECTORY" -maxdepth 1 -name "$1-*" -mmin +10)
}

# Runs the command $2... unless path $1 exists. Concurrent callers wait for the first one. The lock
# only saves duplicate work, so systems without flock go without it.
create_once() {
  local output=$1
  shift
  [[ -e $output ]] && return
  mkdir -p "$DISTRIBUTIONS_DIRECTORY"
  {
    if command -v flock >/dev/null; then flock 9; fi
    [[ -e $output ]] || "$@" 9>&-
  } 9>"$DISTRIBUTIONS_DIRECTORY/lock"
}

replace_distribution() {
  build_distribution "$1" "$2"
  delete_unused_distributions "$1"
}

# Sets JAVA_HOME, and DISTRIBUTION to a current build of module $1.
prepare_distribution() {
  export_java_home
  DISTRIBUTION=$DISTRIBUTIONS_DIRECTORY/$1-$(compute_source_checksum "$1")
  create_once "$DISTRIBUTION" replace_distribution "$1" "$DISTRIBUTION"
}

# Replaces the shell with a JVM on the class path of DISTRIBUTION. "$@" includes the main class.
exec_java() {
  local user_options jars=("$DISTRIBUTION"/lib/*.jar)
  read -r -a user_options <<<"${FLETTE_JAVA_OPTS:-}"
  local IFS=:
  exec "$JAVA_HOME/bin/java" "${JAVA_OPTIONS[@]}" ${user_options[@]+"${user_options[@]}"} \
    -cp "${jars[*]}" "$@"
}

# Builds module $1 if necessary and replaces the shell with its class $2, with arguments $3...
exec_main_class() {
  prepare_distribution "$1"
  shift
  exec_java "$@"
}
