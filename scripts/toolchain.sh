# shellcheck shell=bash
# Finds JDK 25 and Maven, or installs them. The caller sets $root.
tools=${root:?}/.tools

is_jdk_25() { [ -x "$1/bin/javac" ] && grep -qsE '^JAVA_VERSION="(2[5-9]|[3-9][0-9])' "$1/release"; }

find_jdk() {
  local home on_path
  on_path=$(dirname "$(dirname "$(readlink -f "$(command -v javac || echo /none/bin/javac)" || true)")")
  for home in "${JAVA_HOME:-}" "$on_path" "$tools/jdk/lib/jvm" /usr/lib/jvm/* "${HOME:-}"/.sdkman/candidates/java/*; do
    if is_jdk_25 "$home"; then
      export JAVA_HOME=$home
      return
    fi
  done
  return 1
}

# Installs conda-forge packages under .tools/NAME.
conda_install() {
  local name=$1 client
  shift
  client=$(command -v micromamba mamba conda | head -n 1)
  [ -n "$client" ] && "$client" create -q -y -p "$tools/$name" --override-channels -c conda-forge "$@" >&2
}

apt_install() {
  [ "$(id -u)" = 0 ] && command -v apt-get >/dev/null && apt-get update -qq >&2 &&
    DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "$@" >&2
}

require_jdk() {
  find_jdk && return
  echo "Installing JDK 25…" >&2
  conda_install jdk 'openjdk=25' || apt_install openjdk-25-jdk-headless || true
  find_jdk && return
  echo "Tidewater needs JDK 25. Install it and set JAVA_HOME, or install micromamba, with which it is fetched for you." >&2
  exit 1
}

require_maven() {
  export PATH=$PATH:$tools/maven/bin
  command -v mvn >/dev/null && return
  echo "Installing Maven…" >&2
  conda_install maven maven || apt_install maven || {
    echo "Building Tidewater needs Maven 3.8 or later on the PATH." >&2
    exit 1
  }
}
