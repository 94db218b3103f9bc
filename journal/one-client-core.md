# One client core, or two clients with shared scenarios

## Problem

The client exists twice: `client-core`, which the Rust and C libraries wrap, and the TypeScript package. Each fix and feature is written twice, and the two have drifted apart.
Compiling the core to WebAssembly would end that, if a page can afford it. The limit was set before measuring: 200 kB compressed, by `gzip -9` like the documented size of the package, which is 53 kB.

## Sizes

A probe that opens a core, records and polls was built for `wasm32-unknown-unknown` with Rust 1.96, fat LTO, one codegen unit and `panic = "abort"`, and stripped. Each row includes the changes above it.

| Build | Module | `gzip -9` | Brotli 11 |
|---|---|---|---|
| The core as it is, `opt-level = "s"` | 886 kB | 359 kB | 289 kB |
| Without `url`, `ohttp`, `bhttp`, `flate2` and `httpdate`, for which a browser has its own | 674 kB | 282 kB | |
| `opt-level = "z"` | 620 kB | 269 kB | 222 kB |
| Without the precomputed tables of `curve25519-dalek` | 580 kB | 233 kB | 186 kB |
| `wasm-opt -Oz`, version 121 | 513 kB | **224 kB** | 183 kB |

The first build took 68 s on three shared cores. Node 20 compiles the last module lazily, in 3 ms. Its speed was not measured, because the size decided.
`experiments/wasm-core.patch` has the last configuration and its commands.

The guess was that cryptography would dominate, and that removing the URL parser would suffice. Both were wrong. In the third row, by the names of the functions, each group compressed by itself:

| Part | Compressed |
|---|---|
| Data, of which the curve's tables are 36 kB | 64 kB |
| The core's own code, with what is inlined into it | 62 kB |
| Instances of `BTreeMap`, `BTreeSet` and sorting | 34 kB |
| `serde_json` and `postcard` | 25 kB |
| The protocol, envelope and OPRF crates | 23 kB |
| Curve, hash and cipher libraries | 22 kB |

The probe is a lower bound. A browser client also needs the bindings, the import of three releases' JSON stores, the JavaScript for storage and `fetch`, and a core that shares its store with other tabs.
With Brotli, 17 kB would remain for all of that. A page's Content Security Policy would also have to allow `wasm-unsafe-eval`, which the released package does not need.

## Decision

Both clients stay. The module is above the limit, and four times the size of today's package. Replacing the core's collections and JSON parser could save at most 59 kB, but would make the core harder to change, which defeats the purpose.

Instead, [one set of JSON scenarios](../clients/scenarios/README.md) runs against both clients in CI: 37 scenarios in 69 runs, for shares, state loss, opt-out, clocks, retries, recording and sessions.
They run in virtual time against each client's mock servers. Real processes would test one server for both, but a week of epochs and clock errors would take minutes.

Their first run found two differences:

- The Rust client rewrote an unchanged state after each start, because its hash tables had another order after loading. It now encodes them sorted.
- Within one upload, Rust sorts the reports and TypeScript keeps the order of recording. A relay cannot read them and shuffles them, so the scenarios compare only their epochs.

## Other languages

Native bindings have no such size limit, so Kotlin, Swift and Python belong on `ClientCore`. Its boundary is already plain data: `record` or `record_batch`, `poll_action`, and the results of saves and requests, with the time as an argument.
The C library is the model. A binding supplies storage, HTTP and a timer, and a runner for the scenarios. Aggregation on the client belongs behind `record`, in the core and in the TypeScript `State`, with scenarios for both.
