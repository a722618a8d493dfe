# shellcheck shell=bash
# Shared by the scripts in bin/: builds a module and starts its main class.
#
#   source "$(dirname "$(readlink -f "$0")")/lib/java.sh"
#   exec_main_class flette-bench no.flette.bench.Main "$@"

ROOT_DIRECTORY=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd -P)
DISTRIBUTIONS_DIRECTORY=$ROOT_DIRECTORY/target/dist
# shellcheck source=bin/lib/launch.sh
source "$ROOT_DIRECTORY/bin/lib/launch.sh"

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

# Prints the commit of the sources, which `git archive` records in a file. Sources without a known
# commit are identified by their checksum.
describe_commit() (
  cd "$ROOT_DIRECTORY" || exit
  local commit
  if [[ -e .git ]] && commit=$(git describe --always --abbrev=8 --dirty=.modified --exclude='*' 2>/dev/null); then
    echo "$commit"
  elif [[ $(<bin/lib/archived-commit) =~ ^[0-9a-f]{8} ]]; then
    echo "${BASH_REMATCH[0]}"
  else
    echo "source.$(compute_source_checksum flette-cli | cut -d - -f 1)"
  fi
)

# Extracts the native libraries from the jars in directory $1, so that a daemon can start while the
# temporary directory is full.
extract_linux_libraries() {
  local jar
  for jar in "$1"/{netty-tcnative-*-linux-x86_64,sqlite-jdbc-*,zstd-jni-*}.jar; do
    "$JAVA_HOME/bin/jar" --extract --file "$jar" --dir libraries \
      META-INF/native/ org/sqlite/native/Linux/x86_64/ linux/amd64/
  done
  mkdir "$1/linux-x86_64"
  find libraries -name '*.so' -exec mv {} "$1/linux-x86_64" ';'
  mv "$1"/linux-x86_64/libzstd-jni-*.so "$1/linux-x86_64/libzstd-jni.so"
}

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
  if ! mvn -B -q -Dquick -Dmaven.test.skip "-Dflette.commit=$(describe_commit)" -pl "$module" -am package \
    dependency:copy-dependencies -DincludeScope=runtime </dev/null >build.log 2>&1; then
    cat build.log >&2
    exit_with_error "the build of $module failed."
  fi
  mkdir "${distribution##*/}"
  mv "$module/target/dependency" "${distribution##*/}/lib"
  mv "$module/target/$module"-*.jar "${distribution##*/}/lib"
  extract_linux_libraries "${distribution##*/}/lib"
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

replace_distribution() {
  build_distribution "$1" "$2"
  delete_unused_distributions "$1"
}

# Sets JAVA_HOME, and DISTRIBUTION to a current build of module $1, or to the build of it that
# FLETTE_PINNED_DISTRIBUTION names.
prepare_distribution() {
  export_java_home
  DISTRIBUTION=${FLETTE_PINNED_DISTRIBUTION:-}
  [[ $DISTRIBUTION != "$DISTRIBUTIONS_DIRECTORY/$1-"* ]] || return 0
  DISTRIBUTION=$DISTRIBUTIONS_DIRECTORY/$1-$(compute_source_checksum "$1")
  create_once "$DISTRIBUTION" replace_distribution "$1" "$DISTRIBUTION"
}

# Builds module $1 if necessary and replaces the shell with its class $2, with arguments $3...
exec_main_class() {
  prepare_distribution "$1"
  shift
  exec_java "$@"
}
