# Swift's `flush` aborted the application for a negative timeout

**Found by** an independent, model-run test.

**Symptom.** `flush(timeout: -0.5)` and a very large timeout ended a Swift application with `fatalError`. Kotlin threw exceptions other than `ClientException` for a negative timeout, and for half of a surrogate pair.

**Cause.** UniFFI's conversions refuse those values before the library's code runs.

**Fix.** The timeout crosses the boundary as a number of seconds, which the library clamps. Kotlin checks each value's surrogates first. The packages' signatures are unchanged.

**Tests.** `test_invalid_arguments.py`.

**Cost.** Kotlin encodes each value more than once.
