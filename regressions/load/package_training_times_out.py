"""`bin/package` must not fail because the training of the start-up cache is slow.

Usage: package_training_times_out.py

Steps: `bin/package` runs with a JDK whose jlink creates a mock runtime. That runtime's training needs TRAINING_SECONDS: it fails at once
if the timeout in its arguments is shorter, and otherwise writes the cache.
Expected: the archive with the runtime has the cache.
Got: "the runtime failed the training", because the timeout was the 30 s of a user's first command.
"""
import os, pathlib, subprocess, tarfile, tempfile
from harness import FLETTE_BINARY, exit_with_result

TRAINING_SECONDS: int = 600
MOCK_JAVA: str = f"""#!/bin/bash
[[ $* =~ -XX:AOTCacheOutput=([^ ]+).*AotTraining\\ ([0-9]+)$ ]] || exit 0
((BASH_REMATCH[2] >= {TRAINING_SECONDS})) || {{ echo "timed out after ${{BASH_REMATCH[2]}} s"; exit 1; }}
echo cache >"${{BASH_REMATCH[1]}}"
"""
MOCK_JLINK: str = """#!/bin/bash
mkdir -p "${@: -1}/bin"
cp "$JAVA_HOME/release" "${@: -1}"
cp "$JAVA_HOME/bin/mock-java" "${@: -1}/bin/java"
"""

bin_directory = pathlib.Path(FLETTE_BINARY).resolve().parent
find_java_home = ["bash", "-c", 'source "$0/lib/java.sh"; prepare_distribution flette-cli; echo "$JAVA_HOME"', bin_directory]
java_home = pathlib.Path(subprocess.check_output(find_java_home, text=True).strip())
with tempfile.TemporaryDirectory() as directory:
    mock_home, output_directory = pathlib.Path(directory, "jdk"), pathlib.Path(directory, "release")
    (mock_home / "bin").mkdir(parents=True)
    for name in ("release", "bin/java", "bin/jar"):
        (mock_home / name).symlink_to(java_home / name)
    for name, script in (("mock-java", MOCK_JAVA), ("jlink", MOCK_JLINK), ("jdeps", "#!/bin/sh\necho java.base\n")):
        (mock_home / "bin" / name).write_text(script)
        (mock_home / "bin" / name).chmod(0o755)

    result = subprocess.run([bin_directory / "package", output_directory], env={**os.environ, "JAVA_HOME": str(mock_home)}, capture_output=True, text=True)

    if "failed the training" in result.stderr:
        exit_with_result([result.stderr.strip().splitlines()[-1]])
    assert result.returncode == 0, result.stderr
    (archive_path,) = (path for path in output_directory.glob("*.tar.gz") if "portable" not in path.name)
    with tarfile.open(archive_path) as archive:
        has_cache: bool = any(name.endswith(".aot") for name in archive.getnames())
    exit_with_result([] if has_cache else [f"{archive_path.name} has no start-up cache"])
