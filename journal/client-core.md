# A client core without I/O

## Problem

The Rust client mixed its protocol with Tokio, so a C++ browser could not embed it. Mixing relays added a second way to deliver, with concurrent hedged requests, which
a second implementation for C would have had to repeat.

## Options

| Option | Result |
|---|---|
| Keep the async client, and run its futures on a small executor behind the C ABI | Not built. Storage would stay a blocking call, which a browser's main thread cannot make. |
| A state machine that returns saves, requests and waits | Chosen |
| In that machine, a dirty flag at each transition | Not built. One forgotten flag sends a share that a restart forgets. |
| Compare the state's encoding with the last saved one before each action | Chosen. It cannot miss a change, and costs one encoding per action. |

## Cost

The Tokio layer runs each step on a blocking thread, so that neither an fsync nor 1,024 blindings stall the application's executor. With the encodings, that made a repeated
3-layer report without mixing relays take 207 to 334 µs of CPU at a load average of 80, against 60 µs before at a load average of 30. An upload pays for the steps once, and takes
191 to 220 µs per report with its 32 envelopes. For 25 reports a day either is under 10 ms, so it was left.

## Batching instead of random delays

With mixing relays the client waits 2 s after the last measurement, at most 6 s after the first, and 10 minutes between uploads. The start of the application counts as a
measurement. Otherwise a backlog would be uploaded at once, and the measurements of the same 10-second session would wait for the interval, that is, until the next day.
One activation delivers only as many reports as were pending at its start, or an application that records continuously would upload continuously.

A standard relay needs 1,001 kB for the week in which mixing relays need 168 kB. It pads each report to 1,024 bytes, and fetches the JSON configuration of all 200 metrics in each of its nine sessions.

## Platforms of the C interface

| Platform | What was run |
|---|---|
| x86-64 Linux | `scripts/test cpp`: 50 profiles of the example reveal a value on a real cluster with TLS, some while a relay and a randomness replica are down |
| x86-64 Windows | The static library for `x86_64-pc-windows-msvc`, cross-compiled and linked with MinGW into a WinHTTP program, revealed a value with 50 clients under Wine 8. That was run once. It was not run on Windows or linked with MSVC, and the example's store needs POSIX. |
| AArch64 Android, iOS, macOS and Linux | The static library was built once on x86-64 Linux for `aarch64-linux-android`, `aarch64-apple-ios`, `aarch64-apple-darwin` and `aarch64-unknown-linux-gnu`, with `cargo rustc --profile embedded -p asterism-client-c --lib --crate-type staticlib --target TARGET`, on Rust 1.93.1 with `--ignore-rust-version`. For Linux, the tests of the C interface and of the protocol, with its vectors, passed under `qemu-aarch64`. The other three were not linked or run. |
