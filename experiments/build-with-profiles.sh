#!/usr/bin/env bash
# Builds target/release/asterism with profile-guided optimization (journal/build-settings.md).
# It compiles twice, and needs an llvm-profdata of the LLVM version that `rustc -vV` prints.
set -euo pipefail
cd "$(dirname "$0")/.."

PATH="$(rustc --print target-libdir)/../bin:$PATH"
if ! command -v llvm-profdata >/dev/null; then
  echo "llvm-profdata is not on PATH; install it with: rustup component add llvm-tools" >&2 && exit 1
fi
directory=$(realpath -m "${CARGO_TARGET_DIR:-target}/profiles")
rm -rf "$directory"

# Unlike RUSTFLAGS, this adds the flags $1 to those of .cargo/config.toml.
build_with_flags() {
  cargo build --release --locked --package asterism --config "target.'cfg(all())'.rustflags = [$1]"
}

# The benchmark kills its servers, so they map their counters to the file (%c) instead of writing them at exit.
# That mode cannot record values, such as the targets of indirect calls.
build_with_flags "'-Cprofile-generate=$directory/build', '-Cllvm-args=-runtime-counter-relocation -disable-vp'"
for options in "--reports 300000 --rate 10000" "--workload catalog --reports 60000 --rate 2000"; do
  # shellcheck disable=SC2086 # The options are separate words.
  LLVM_PROFILE_FILE="$directory/runs/%p%c.profraw" "$directory/../release/asterism" benchmark $options
done
llvm-profdata merge --output "$directory/merged.profdata" "$directory/runs"
build_with_flags "'-Cprofile-use=$directory/merged.profdata', '-Cllvm-args=-disable-vp'"
