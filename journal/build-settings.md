# The release build's settings

## Problem

Outside the curve arithmetic, the servers' profiles are flat, so a compiler setting may gain as much as any one change of the code.

## Options

Each alternated with the former setting, thin LTO with 16 codegen units, in three verified runs of `asterism benchmark` on an idle VM with 32 AMD EPYC vCPUs without IFMA.
A figure in parentheses is from a run in which the VM waited for its host for over 15 s.

| Setting | Load | Reports per CPU-second before | With it | Build time |
|---|---|---|---|---|
| Fat LTO and one codegen unit | 40,000/s at c0162eac | 13,246; 12,870; (11,221) | 14,116; (11,189); (11,639) | 468 s instead of 112 |
| Thin LTO and one codegen unit | 90,000/s at c6bed1a1 | 17,959; 17,806; (8,515) | 18,949; 18,578; (17,966) | 290 s instead of 115 |

## Choice

Thin LTO with one unit gains 4 to 5% in the quiet pairs. Fat LTO gained 7% in its one quiet pair, but a new user would wait four times as long for the demo's build.

## Profile-guided optimization

`cargo install` cannot use a profile without a stored one for each compiler version, so it could only be an optional script: `experiments/build-with-profiles.sh`. It has no figure, because its last build fails.

- The benchmark kills its servers, so they must map their counters to a file. `llvm-profdata` calls such files truncated unless value profiling is off, which gives up the promotion of indirect calls.
- With the merged profile, Rust 1.95.0 (LLVM 22.1.2) crashes in the constant hoisting pass while it links the binary of commit 5bda4ac5. It also crashes on 4e64663c with `-disable-constant-hoisting`. Both attempts had thin LTO and 16 codegen units.
