# Kotlin, Swift and Python packages

## Problem

Applications in these languages had only the C library, to which each must add storage, HTTP and a timer. Those are where the privacy rules are easy to break:
a platform's HTTP client resumes TLS sessions and keeps cookies, and a store that reports a lost state as a new one gives a user a second share.

## Options

Only the chosen option was built.

| Option | Written per language | Verdict |
|---|---|---|
| `ClientCore` behind the FFI, with the platform's HTTP and files | The loop, a store and a transport | A smaller library without C code, but three more copies of those rules, two of which no machine here can run on their real platform |
| The Rust `Client` behind UniFFI 0.33 | Nothing in Kotlin and Swift; 190 lines in Python | Chosen. The library has 5.8 MB with Tokio, rustls and its symbol table. The C library has 1.4 MB. |
| The same behind JNI, a C header and PyO3 | All conversions | Faster calls, but a call takes only 8 to 46 µs |

`clients/ffi` is a Cargo workspace of its own. In the main one, the README's `cargo run` would have compiled UniFFI and found two binaries, and `panic = "abort"` would have ended the application.

The Rust client's `Recorder` does not block, but opening the store and an opt-out do. A worker thread therefore takes all calls from one queue, so an application has a usable client at once,
and a `record` cannot overtake `setEnabled`. The `Recorder` behind it still coalesces the writes.

## What was wrong about UniFFI

- **A Kotlin caller can continue on the library's thread.** UniFFI resumes it inside `Waker::wake`, and a coroutine without a dispatcher stays there. The scenario driver, a `suspend fun main`, ran on the worker after its first `save`.
  A new thread now wakes each caller.
- **An exception in a callback is a panic**, unless the method returns a `Result` whose error converts from `UnexpectedUniFFICallbackError`. The listener and the clock have such an error type.
- **mypy does not understand its Python enums with fields, or its error subclasses.** Events are a record instead, and the Python package has its own exception.
- JNA takes 250 ms to load the library and check its functions. That is the one call that a Kotlin application must keep off its UI thread.

## Scenarios

A runner per language would need its own mock servers, or a test build of the library. Instead the Rust runner serves its mocks over HTTP, and sends each step with the virtual time to a driver of about 50 lines.
The shipped package thus runs with real files and sockets, and a restart is a SIGKILL. 49 scenarios take 6 s in Swift and in Python, and 36 s on the JVM.
Left out are those that count writes, need a batch, a full queue or the path without relays, or have the limit of sessions, whose pauses would take real time.

The guide's programs run on a real cluster with that limit. They found that a running client never sent its total if an epoch was shorter than an eighth of the grace period.

## Generated APIs

- Attributes are passed by name. Kotlin cannot require that, so a method starts with an empty `vararg`.
- Numbering identifiers that collide would let a new label change the meaning of an old identifier. A checksum of the text cannot.
- A Kotlin enum class with the 4,096 labels that a definition may have fails with "Method too large", so labels are value classes.
- The generated file has the definitions. Otherwise each new metric would need a new `client.json`, and so an operator's token.

## Android

No NDK was available. The library was built with Rust 1.93.1 (`--ignore-rust-version`) for `aarch64-linux-android`, and clang 14 compiled AWS-LC against the headers of bionic's source tree:

```sh
export CC_aarch64_linux_android=clang AR_aarch64_linux_android=llvm-ar
export CFLAGS_aarch64_linux_android="--target=aarch64-linux-android24 -nostdlibinc -isystem $LIBC/include \
  -isystem $LIBC/kernel/uapi -isystem $LIBC/kernel/uapi/asm-arm64 -isystem $LIBC/kernel/android/uapi"
cargo rustc -p asterism-ffi --lib --release --ignore-rust-version --target aarch64-linux-android --crate-type staticlib
```

The first attempt showed that the Rust client did not compile there: rustls's platform verifier takes no further roots on Android. Its source also shows a panic without a JNI context, which JNA does not supply.
The client now reads the system's certificate files.

`ld.lld -shared --gc-sections` then linked the archive, with the exported functions as roots. The result had only 1.8 MB and imported no `connect`: on Android, `File::try_lock` always fails,
so the optimizer had removed everything after the store's opening. With `flock` the library has 4.5 MB, and bionic's symbol lists have all its 141 imports. It lacks the NDK's start files, and was not loaded.

CI does not repeat this build, because conda-forge has Android's standard library only for a Rust that is older than the project's.

## Cost

Measured before the client had session tokens.
These are release builds on x86-64 Linux, with 195 metrics. The times are from three runs of 10,000 calls, on a shared 32-core VM.

| | Python | Kotlin |
|---|---|---|
| Package, with its native library of 5.8 MB | 2.5 MB | 3.3 MB |
| Loading the library, once | 30 ms | 250 ms |
| The constructor | 5 ms | 6 ms |
| `add`, median and 99th percentile | 46 and 83 µs | 25 and 195 µs before the JIT compiler has run, then 8 and 34 µs |
